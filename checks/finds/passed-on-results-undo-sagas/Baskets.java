import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.List;

/** Sagas that pass the results of an `each` step on. Build 2 migrates one result, and adds a constant to another. */
public class Baskets {
  public record Hold(long euros) {} // build 1
  public record Hold(long cents) {} // build 2
  public record HoldV1(long euros) {} // build 2

  public enum Depot { NORTH } // build 1
  public enum Depot { NORTH, SOUTH } // build 2

  public record Stock(long held) {
    public record Reserve() implements StepWithResult<Stock, Hold> {
      public Reply<Stock, Hold> apply(Stock stock, Turn<Stock> turn) {
        return turn.reply(new Stock(stock.held + 1), new Hold(5)); // build 1
        return turn.reply(new Stock(stock.held + 1), new Hold(500)); // build 2
      }

      public Stock undo(Stock stock, Hold hold, Turn<Stock> turn) {
        return new Stock(stock.held - 1);
      }
    }

    public record Pick() implements StepWithResult<Stock, Depot> {
      public Reply<Stock, Depot> apply(Stock stock, Turn<Stock> turn) {
        return turn.reply(new Stock(stock.held + 1), List.of(Depot.values()).getLast());
      }

      public Stock undo(Stock stock, Depot depot, Turn<Stock> turn) {
        return new Stock(stock.held - 1);
      }
    }
  }

  public record Order(int parcels) {
    public record Pack(List<Depot> from) implements Step<Order> {
      public Order apply(Order order, Turn<Order> turn) {
        return new Order(order.parcels + from.size());
      }

      public Order undo(Order order, Turn<Order> turn) {
        return new Order(order.parcels - from.size());
      }
    }
  }

  public record Basket(List<String> skus) {}

  public record Receipt(List<Hold> holds) {}

  static App withSagas(App app, String suffix, boolean copies) {
    return app.saga(Saga.of("result" + suffix, Basket.class, plan -> {
      plan.deadline(Duration.ofMinutes(10));
      return plan.each("reserve", Basket::skus, sku -> new Stock.Reserve().to(sku))
          .map(holds -> new Receipt(copies ? List.copyOf(holds) : holds));
    })).saga(Saga.of("message" + suffix, Basket.class, plan -> {
      plan.deadline(Duration.ofMinutes(10));
      var depots = plan.each("pick", Basket::skus, sku -> new Stock.Pick().to(sku));
      return plan.step("pack", (basket, done) ->
          new Order.Pack(copies ? List.copyOf(done.get(depots)) : done.get(depots)).to(done.id()));
    }));
  }

  public static void main(String[] args) {
    App app = App.named("baskets")
        .migration(Hold.class, HoldV1.class, old -> new Hold(100 * old.euros())) // build 2
        .object("stock", new Stock(0)).object("order", new Order(0));
    Skald.run(args, config -> withSagas(withSagas(app, "", false), "-copied", true));
  }
}
