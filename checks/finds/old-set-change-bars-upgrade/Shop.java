import dev.skald.api.*;
import dev.skald.node.Skald;
import java.util.Optional;
import java.util.Set;

/** Build 2 has dropped an optional note from a message's lines. Build 3 only adds a handler. */
public class Shop {
  public record Line(String sku, Optional<String> note) {} // build 1
  public record Line(String sku) {} // build 2,3

  public record Order(int items) {
    public record Keep() implements Event<Order> { // build 3
      public Order apply(Order order, Turn<Order> turn) { // build 3
        return order; // build 3
      } // build 3
    } // build 3

    @Exposed
    public record Add(Set<Line> lines) implements Event<Order> {
      public Order apply(Order order, Turn<Order> turn) {
        return new Order(order.items + lines.size());
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("order", new Order(0)));
  }
}
