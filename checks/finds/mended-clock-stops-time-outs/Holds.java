import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.node.Skald;
import java.time.Duration;

public class Holds {
  public record Stock(long held) {
    public record Hold() implements Step<Stock> {
      public Stock apply(Stock stock, Turn<Stock> turn) {
        return new Stock(stock.held + 1);
      }

      public Stock undo(Stock stock, Turn<Stock> turn) {
        return new Stock(stock.held - 1);
      }
    }
  }

  public record Sale() {}

  static final Saga<Sale, String> SALE =
      Saga.of(
          "sale",
          Sale.class,
          plan -> {
            plan.step("hold", (sale, done) -> new Stock.Hold().to("item"));
            return plan.awaitSignal("paid", String.class, Duration.ofSeconds(1));
          });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("holds").object("stock", new Stock(0)).saga(SALE));
  }
}
