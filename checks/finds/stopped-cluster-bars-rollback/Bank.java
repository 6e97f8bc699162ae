import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 adds a constant that it does not use yet, as the manual advises. */
public class Bank {
  public enum Tier { PLAIN } // build 1
  public enum Tier { PLAIN, GOLD } // build 2

  public record Wallet(Tier tier, long balance) {
    @Exposed
    public record Deposit(long cents) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) { return new Wallet(old.tier, old.balance + cents); }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("bank").object("wallet", new Wallet(Tier.PLAIN, 0)));
  }
}
