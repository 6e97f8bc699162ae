import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Orders that wait for a review. Build 2 refuses those of over 100 items. */
public class Orders {
  public record Order(String customer, int quantity) {
    public Order {
      if (quantity > 100) throw new IllegalArgumentException("at most 100 items"); // build 2
    }
  }

  static final Saga<Order, Void> ORDER =
      Saga.of("order", Order.class, plan -> plan.awaitSignal("review", Void.class, Duration.ofHours(1)));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("orders").saga(ORDER)
        .index(Index.of(ORDER, "ofCustomer").by("input.customer")).index(Index.of(ORDER, "waiting").by("awaiting")));
  }
}
