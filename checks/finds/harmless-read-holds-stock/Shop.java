import dev.skald.api.*;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

public class Shop {
  public record Stock(long held) {
    public record Hold() implements Step<Stock> {
      public Stock apply(Stock stock, Turn<Stock> turn) { return new Stock(stock.held + 1); }
      public Stock undo(Stock stock, Turn<Stock> turn) { return new Stock(stock.held - 1); }
    }
  }

  public record Fraud() {
    public record Score(int port) implements ExternalRead<Fraud, Integer> {
      public CompletionStage<Integer> run(Fraud fraud, Attempt attempt) {
        return attempt.harmless(attempt.blocking(() -> {
          try (Socket socket = new Socket("127.0.0.1", port)) { return socket.getInputStream().read(); }
        }));
      }
    }
  }

  public record Sale(int port) {}

  static final Saga<Sale, Integer> SALE = Saga.of("sale", Sale.class, plan -> {
    plan.deadline(Duration.ofSeconds(3));
    plan.step("hold", (sale, done) -> new Stock.Hold().to("seat"));
    return plan.step("fraud", (sale, done) -> new Fraud.Score(sale.port()));
  });

  public static void main(String[] args) {
    dev.skald.node.Skald.run(args, config -> App.named("shop").object("stock", new Stock(0))
        .service(Service.of("fraud", Fraud.class, new Fraud())).saga(SALE));
  }
}
