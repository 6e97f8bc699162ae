import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 has a bug: it credits each deposit twice. */
public class Shop {
  public record Wallet(long cents) {
    @Exposed
    public record Deposit(long cents) implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.cents + cents); // build 1
        return new Wallet(wallet.cents + 2 * cents); // build 2
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0)));
  }
}
