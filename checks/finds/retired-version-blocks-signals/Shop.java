import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Build 2 replaces plan 1 with plan 2, which takes the same signal. Build 3 has both. */
public class Shop {
  public record Cart() {}

  public record Payment(long cents) {}

  public record Wallet(long paid) {
    @Exposed
    public record Pay(String order) implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        turn.signal(FIRST, order, "paid", new Payment(5)); // build 1
        turn.signal(SECOND, order, "paid", new Payment(5)); // build 2,3
        return new Wallet(wallet.paid + 5);
      }
    }

    @Exposed
    public record Confirm(String order) implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        turn.signal(SECOND, order, "confirmed", new Cart()); // build 2,3
        return wallet;
      }
    }
  }

  static final Saga<Cart, Payment> FIRST =
      Saga.of("order", Cart.class, plan -> plan.awaitSignal("paid", Payment.class, Duration.ofDays(1)));
  static final Saga<Cart, Payment> SECOND = Saga.of("order", 2, Cart.class, plan -> {
    plan.awaitSignal("confirmed", Cart.class, Duration.ofSeconds(15));
    return plan.awaitSignal("paid", Payment.class, Duration.ofDays(1));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .saga(FIRST) // build 1,3
        .saga(SECOND) // build 2,3
        .object("wallet", new Wallet(0)));
  }
}
