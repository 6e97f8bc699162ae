import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** From build 2 on, the step has a result. Build 3 differs from 2 only in an added object type. */
public class Shop {
  public record Cart() {}

  public record Visits(int count) {}

  public record Stock(int reserved) {
    public record Reserve() implements Step<Stock> { // build 1
      public Stock apply(Stock stock, Turn<Stock> turn) { // build 1
        return new Stock(stock.reserved + 1); // build 1
    public record Reserve() implements StepWithResult<Stock, Integer> { // build 2,3
      public Reply<Stock, Integer> apply(Stock stock, Turn<Stock> turn) { // build 2,3
        return turn.reply(new Stock(stock.reserved + 1), 1); // build 2,3
      }

      public Stock undo(Stock stock, Turn<Stock> turn) { // build 1
      public Stock undo(Stock stock, Integer taken, Turn<Stock> turn) { // build 2,3
        return new Stock(stock.reserved - 1);
      }
    }
  }

  public static void main(String[] args) {
    Saga<Cart, Void> checkout = Saga.of("checkout", Cart.class, plan -> {
      plan.step("reserve", (cart, done) -> new Stock.Reserve().to("s1"));
      return plan.awaitSignal("review", Void.class, Duration.ofDays(1));
    });
    Skald.run(args, config -> App.named("shop")
        .object("stock", new Stock(0))
        .object("visits", new Visits(0)) // build 3
        .saga(checkout));
  }
}
