import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 adds a bonus of 100 cents for everyone. Build 3 ends the offer, so new wallets begin with none. */
public class Bank {
  public record Wallet(String tier, long balance) { // build 1
  public record Wallet(String tier, long balance, long bonus) { // build 2,3,4
    @Exposed
    public record Deposit(long cents) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.tier, old.balance + cents); // build 1
        return new Wallet(old.tier, old.balance + cents, old.bonus); // build 2,3,4
      }
    }
  }

  static final Index<Wallet> BONUSES = Index.of(Wallet.class, "bonuses").by("tier").summing("bonus"); // build 2,3,4

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("bank").object("wallet", new Wallet("plain", 0))); // build 1
    Skald.run(args, config -> App.named("bank").object("wallet", new Wallet("plain", 0, 100)).index(BONUSES)); // build 2,4
    Skald.run(args, config -> App.named("bank").object("wallet", new Wallet("plain", 0, 0)).index(BONUSES)); // build 3
  }
}
