import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/** Build 1 has added a size to a cart's lines. Build 2, before it, has an Unknown, and build 3, the oldest, has neither. */
public class Shop {
  public record Line(String sku, Optional<String> size) {} // build 1
  public record Line(String sku, Unknown unknown) {} // build 2
  public record Line(String sku) {} // build 3

  public record Cart(Set<Line> lines) {}

  public record Order(int items) {
    public record Ship(int items) implements Step<Order> {
      public Order apply(Order order, Turn<Order> turn) {
        return new Order(items);
      }

      public Order undo(Order order, Turn<Order> turn) {
        return new Order(0);
      }
    }
  }

  public static void main(String[] args) {
    Saga<Cart, Void> checkout = Saga.of("checkout", Cart.class, plan -> {
      plan.deadline(Duration.ofSeconds(10));
      plan.awaitSignal("approved", Void.class, Duration.ofDays(1));
      return plan.step("ship", (cart, done) -> new Order.Ship(cart.lines().size()).to(done.id()));
    });
    Skald.run(args, config -> App.named("shop").object("order", new Order(0)).saga(checkout));
  }
}
