import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 migrates the wallet, so build 1 can no longer read it. */
public class Till {
  public record Old(long cents) {} // build 2

  public record Wallet(long cents) {
    @Exposed
    public record Deposit(long cents) implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.cents + cents);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("till").object(ObjectType.of("wallet", new Wallet(0))
        .withMigration(new Old(0), old -> new Wallet(old.cents())) // build 2
    ));
  }
}
