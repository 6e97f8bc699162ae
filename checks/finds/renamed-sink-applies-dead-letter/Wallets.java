import dev.skald.api.*;
import dev.skald.node.Skald;

/** Wallets with two handlers. */
public class Wallets {
  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }

    @Exposed
    public record Bonus(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("wallets").object("wallet", new Wallet(0)));
  }
}
