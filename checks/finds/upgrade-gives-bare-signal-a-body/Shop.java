import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.Optional;

/** The approval gains an optional note in build 2. It had no body in build 1, and an empty one in build 3. */
public class Shop {
  public record Cart() {}

  public record Approval() {} // build 3
  public record Approval(Optional<String> note) {} // build 2

  public record Order(String note) {
    public record Ship(String note) implements Step<Order> {
      public Order apply(Order order, Turn<Order> turn) {
        return new Order(note);
      }

      public Order undo(Order order, Turn<Order> turn) {
        return new Order("");
      }
    }
  }

  public static void main(String[] args) {
    Saga<Cart, Void> checkout = Saga.of("checkout", Cart.class, plan -> {
      plan.awaitSignal("approved", Void.class, Duration.ofDays(1)); // build 1
      var approval = plan.awaitSignal("approved", Approval.class, Duration.ofDays(1)); // build 2,3
      plan.awaitSignal("packed", Void.class, Duration.ofDays(1));
      return plan.step("ship", (cart, done) ->
          new Order.Ship("none").to(done.id())); // build 1,3
          new Order.Ship(done.get(approval).note().orElse("none")).to(done.id())); // build 2
    });
    Skald.run(args, config -> App.named("shop").object("order", new Order("")).saga(checkout));
  }
}
