import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 adds a field to the wallet's own record, which the manual says can be rolled back. */
public class Wallets {
  public record Wallet(
      long points, // build 2
      long balance) {
    @Exposed
    public record Deposit(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount); // build 1
        return new Wallet(old.points + amount / 10, old.balance + amount); // build 2
      }
    }
  }

  public static void main(String[] args) {
    Wallet empty = new Wallet(0); // build 1
    Wallet empty = new Wallet(0, 0); // build 2
    Skald.run(args, config -> App.named("wallets").object("wallet", empty).addToFeed("wallet"));
  }
}
