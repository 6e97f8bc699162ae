import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Orders that are changed, held and deleted. Build 2 adds indexes, and a second version of the plan. */
public class Orders {
  public record Order(String customer, long held, long edits) {
    static final Keyed<Long> NOTES = new Keyed<>("notes", Long.class);

    @Exposed
    public record Edit(String customer, int notes) implements Event<Order> {
      public Order apply(Order order, Turn<Order> turn) {
        for (int i = 0; i < notes; i++) turn.put(NOTES, i == 0 ? "a" : "é/" + i, (long) i);
        return new Order(customer, order.held, order.edits + 1);
      }
    }

    @Exposed
    public record Drop() implements Event<Order> {
      public Order apply(Order order, Turn<Order> turn) {
        turn.delete();
        return order;
      }
    }

    @Exposed
    public record Seed(int first) implements Event<Order> {
      public Order apply(Order order, Turn<Order> turn) {
        for (int i = first; i < first + 500; i++) turn.send(new Edit("c" + i % 5, 0), "o" + i);
        return order;
      }
    }

    public record Hold() implements Step<Order> {
      public Order apply(Order order, Turn<Order> turn) {
        return new Order(order.customer, order.held + 1, order.edits + 1);
      }

      public Order undo(Order order, Turn<Order> turn) {
        return new Order(order.customer, order.held - 1, order.edits + 1);
      }
    }
  }

  public record Sale(String order, boolean waits, boolean fails) {}

  public record Go() {}

  static Saga<Sale, Integer> plan(int version) {
    return Saga.of("sale", version, Sale.class, plan -> {
      var held = plan.step("hold", (sale, done) -> new Order.Hold().to(sale.order()));
      plan.awaitSignalIf("go", (sale, done) -> sale.waits(), Go.class, Duration.ofHours(1));
      plan.require("sound", (sale, done) -> !sale.fails(), "it was meant to fail");
      return held.map(nothing -> version);
    });
  }

  static App app() {
    var first = plan(1);
    return App.named("orders")
        .object("order", new Order("", 0, 0))
        .saga(first)
        .saga(plan(2)) // build 2
        .index(Index.of(Order.class, "customer").by("customer")) // build 2
        .index(Index.of(Order.class, "held").whereAbove("held", 0)) // build 2
        .index(Index.of(first, "status").by("status")) // build 2
        .index(Index.of(first, "waiting").by("awaiting")) // build 2
        .addToFeed("order")
        .addToFeed("sale");
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app());
  }
}
