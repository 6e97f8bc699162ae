import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Builds 2 and 3 rename the payment's field with no migration. Build 2 also adds a step to the plan. */
public class Shop {
  public record Cart() {}

  public record Payment(long cents) {} // build 1
  public record Payment(long amount) {} // build 2,3

  public record Wallet(long paid) {
    @Exposed
    public record Pay(String order) implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        turn.signal(ORDER, order, "paid", new Payment(500));
        return new Wallet(wallet.paid + 500);
      }
    }
  }

  public record Till(long taken) {
    public record Credit(long sum) implements Step<Till> {
      public Till apply(Till till, Turn<Till> turn) {
        return new Till(till.taken + sum);
      }

      public Till undo(Till till, Turn<Till> turn) {
        return new Till(till.taken - sum);
      }
    }
  }

  static final Saga<Cart, Void> ORDER = Saga.of("order", Cart.class, plan -> {
    var paid = plan.awaitSignal("paid", Payment.class, Duration.ofDays(1));
    plan.require("named", (cart, done) -> !done.id().isEmpty(), "it has no id"); // build 2
    return plan.step("credit", (cart, done) ->
        new Till.Credit(done.get(paid).cents()).to("main")); // build 1
        new Till.Credit(done.get(paid).amount()).to("main")); // build 2,3
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .saga(ORDER)
        .object("wallet", new Wallet(0))
        .object("till", new Till(0)));
  }
}
