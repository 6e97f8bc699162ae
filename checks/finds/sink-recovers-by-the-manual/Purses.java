import dev.skald.api.*;
import dev.skald.node.Skald;

/** Wallets that refuse to go below zero, and accounts that take any amount. */
public class Purses {
  public record Wallet(long balance) {
    @Exposed
    public record Change(long amount) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) throws Refusal {
        if (old.balance + amount < 0) {
          throw new Refusal("too little money");
        }
        return new Wallet(old.balance + amount);
      }
    }
  }

  public record Account(long balance) {
    @Exposed
    public record Change(long amount) implements Event<Account> {
      public Account apply(Account old, Turn<Account> turn) {
        return new Account(old.balance + amount);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("purses").object("wallet", new Wallet(0)).object("account", new Account(0)));
  }
}
