import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Sales that wait for a payment, and an index of the large ones. */
public class Shop {
  public record Cart(long cents) {}

  static final Saga<Cart, String> SALE =
      Saga.of("sale", Cart.class, plan -> plan.awaitSignal("paid", String.class, Duration.ofHours(1)));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").saga(SALE).index(Index.of(SALE, "large").whereAbove("input.cents", 100)));
  }
}
