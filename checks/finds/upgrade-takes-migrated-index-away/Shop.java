import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Sales that wait for a payment, and an index of the large ones. */
public class Shop {
  public record Cart(long cents) {}

  public record OldCart(long euros) {}

  static final Saga<Cart, String> SALE =
      Saga.of("sale", Cart.class, plan -> plan.awaitSignal("paid", String.class, Duration.ofHours(1)));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .migration(Cart.class, OldCart.class, old -> new Cart(100 * old.euros)) // build 1
        .saga(SALE).index(Index.of(SALE, "large").whereAbove("input.cents", 100)));
  }
}
