import dev.skald.api.*;
import dev.skald.node.Skald;

/** Wallets that take an amount in pence or in pounds. */
public class Purses {
  public record Wallet(long pence) {
    @Exposed
    public record Pence(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.pence + amount);
      }
    }

    @Exposed
    public record Pounds(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.pence + 100 * amount);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("purses").object("wallet", new Wallet(0)));
  }
}
