import dev.skald.api.*;
import dev.skald.node.Skald;

/** A deposit that answers with the wallet in builds 2 and 4. Builds 1 and 2 have the same old migration. */
public class Wallets {
  public record WalletV1(long euros) {}

  public record Wallet(long cents) {
    @Exposed
    public record Deposit(long cents) implements Event<Wallet> { // build 1,3
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) { // build 1,3
    public record Deposit(long cents) implements Command<Wallet, Wallet> { // build 2,4
      public Reply<Wallet, Wallet> apply(Wallet wallet, Turn<Wallet> turn) { // build 2,4
        Wallet next = new Wallet(wallet.cents + cents);
        return next; // build 1,3
        return turn.reply(next, next); // build 2,4
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("wallets").object(ObjectType.of("wallet", new Wallet(0))
        .withMigration(new WalletV1(0), old -> new Wallet(100 * old.euros())) // build 1,2
    ));
  }
}
