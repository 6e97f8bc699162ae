import dev.skald.api.*;
import dev.skald.node.Skald;

/** An order adds its amount to the wallet of its own id. */
public class Orders {
  public record Wallet(long balance) {
    public record Add(long amount) implements Step<Wallet> {
      public Wallet apply(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance + amount);
      }

      public Wallet undo(Wallet old, Turn<Wallet> turn) {
        return new Wallet(old.balance - amount);
      }
    }
  }

  static final Saga<Long, Void> ORDER =
      Saga.of(
          "order",
          Long.class,
          plan -> plan.step("add", (amount, done) -> new Wallet.Add(amount).to(done.id())));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("orders").object("wallet", new Wallet(0)).saga(ORDER));
  }
}
