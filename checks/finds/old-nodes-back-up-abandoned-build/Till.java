import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 differs only in a handler's body, which drops the cents. */
public class Till {
  public record Wallet(long cents) {
    @Exposed
    public record Deposit(long cents) implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.cents + cents); // build 1
        return new Wallet(wallet.cents + cents / 100 * 100); // build 2
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("till").object(ObjectType.of("wallet", new Wallet(0))));
  }
}
