import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 adds wallets' states to the feed. */
public class Wallets {
  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  public static void main(String[] args) {
    App app = App.named("wallets").object("wallet", new Wallet(0));
    Skald.run(args, config -> app); // build 1
    Skald.run(args, config -> app.addToFeed("wallet")); // build 2
  }
}
