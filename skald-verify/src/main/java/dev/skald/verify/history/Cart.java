package dev.skald.verify.history;

/** What a checkout asks for. Customers and items are numbered; {@link Names} gives their keys. */
public record Cart(
    int customer,
    int[] items,
    int[] quantities,
    int walletAmount,
    int cardAmount,
    boolean declined,
    boolean undeliverable) {

  /** Whether the provider or the shipping step is bound to refuse it. */
  public boolean doomed() {
    return undeliverable || (declined && cardAmount > 0);
  }
}
