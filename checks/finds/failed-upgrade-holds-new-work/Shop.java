import dev.skald.api.*;
import dev.skald.node.Skald;

/** Build 2 has retired the saga. */
public class Shop {
  public record Stock(long sold) {
    public record Sell() implements Step<Stock> {
      public Stock apply(Stock stock, Turn<Stock> turn) {
        return new Stock(stock.sold + 1);
      }

      public Stock undo(Stock stock, Turn<Stock> turn) {
        return new Stock(stock.sold - 1);
      }
    }
  }

  public record Order(String item) {}

  static final Saga<Order, Void> SALE =
      Saga.of("sale", Order.class, plan -> plan.step("sell", (order, done) -> new Stock.Sell().to(order.item())));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("stock", new Stock(0)).saga(SALE)); // build 1
    Skald.run(args, config -> App.named("shop").object("stock", new Stock(0))); // build 2
  }
}
