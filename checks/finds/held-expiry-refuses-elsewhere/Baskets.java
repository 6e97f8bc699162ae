import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A basket keeps its item for a while, and then gives it back to the stock. */
public class Baskets {
  public record Stock(String holder) {
    public record Take(String buyer) implements Step<Stock> {
      public Stock apply(Stock old, Turn<Stock> turn) throws Refusal {
        if (!old.holder.isEmpty()) {
          throw new Refusal("out of stock");
        }
        return new Stock(buyer);
      }

      public Stock undo(Stock old, Turn<Stock> turn) {
        return new GiveBack(buyer).apply(old, turn);
      }
    }

    public record GiveBack(String buyer) implements Event<Stock> {
      public Stock apply(Stock old, Turn<Stock> turn) {
        return old.holder.equals(buyer) ? new Stock("") : old;
      }
    }
  }

  public record Basket(boolean open) {
    public record Keep(Order order) implements Step<Basket> {
      public Basket apply(Basket old, Turn<Basket> turn) {
        turn.schedule("expiry", turn.now().plusSeconds(20), new Expire(order));
        return new Basket(true);
      }

      public Basket undo(Basket old, Turn<Basket> turn) {
        return new Basket(false);
      }
    }

    public record Expire(Order order) implements Event<Basket> {
      public Basket apply(Basket old, Turn<Basket> turn) {
        if (old.open) {
          turn.send(new Stock.GiveBack(order.buyer), order.item);
        }
        return new Basket(false);
      }
    }

    public record Close() implements Step<Basket> {
      public Basket apply(Basket old, Turn<Basket> turn) throws Refusal {
        if (!old.open) {
          throw new Refusal("the basket has expired");
        }
        return new Basket(false);
      }

      public Basket undo(Basket old, Turn<Basket> turn) {
        return old;
      }
    }
  }

  public record Order(String item, String buyer) {}

  static final Saga<Order, Void> PURCHASE =
      Saga.of(
          "purchase",
          Order.class,
          plan -> {
            plan.step("take", (order, done) -> new Stock.Take(order.buyer).to(order.item));
            plan.step("keep", (order, done) -> new Basket.Keep(order).to(order.buyer));
            plan.awaitSignal("paid", Boolean.class, Duration.ofHours(1));
            return plan.step("close", (order, done) -> new Basket.Close().to(order.buyer));
          });

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            App.named("baskets")
                .object("stock", new Stock(""))
                .object("basket", new Basket(false))
                .saga(PURCHASE));
  }
}
