import dev.skald.api.*;
import dev.skald.node.Skald;

/** A wallet whose deposits have a time in milliseconds. */
public class Deposits {
  public record Wallet(long balance) {
    @Exposed
    public record Deposit(long amount, long paidAt) implements Event<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("deposits").object("wallet", new Wallet(0)));
  }
}
