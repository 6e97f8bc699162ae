import dev.skald.api.*;
import dev.skald.node.Skald;

/** Wallets whose handler has a bug: it throws at a large deposit. */
public class Wallets {
  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + Math.toIntExact(amount));
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("wallets").object("wallet", new Wallet(0)));
  }
}
