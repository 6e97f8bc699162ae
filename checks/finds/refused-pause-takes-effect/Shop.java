import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 adds a handler. */
public class Shop {
  public record Wallet(long cents) {
    @Exposed // build 2
    public record Tip() implements Event<Wallet> { // build 2
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) { // build 2
        return new Wallet(wallet.cents + 1); // build 2
      } // build 2
    } // build 2
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0)));
  }
}
