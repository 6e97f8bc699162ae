import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** In build 2, the step's function sends a new message. The steps stay the same. */
public class Shop {
  public record Wallet(long spent) {
    public record Debit(long cents) implements Step<Wallet> { // build 1,2
      public Wallet apply(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent + cents); }
      public Wallet undo(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent - cents); }
    }

    public record Spend(long cents) implements Step<Wallet> { // build 2
      public Wallet apply(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent + cents); } // build 2
      public Wallet undo(Wallet w, Turn<Wallet> turn) { return new Wallet(w.spent - cents); } // build 2
    } // build 2
  }

  static final Saga<String, Void> CHECKOUT = Saga.of("checkout", String.class, plan -> {
    plan.deadline(Duration.ofSeconds(5));
    return plan.step("pay", (customer, done) -> new Wallet.Debit(5).to(customer)); // build 1
    return plan.step("pay", (customer, done) -> new Wallet.Spend(5).to(customer)); // build 2
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("wallet", new Wallet(0)).saga(CHECKOUT));
  }
}
