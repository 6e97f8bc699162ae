import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A checkout reserves stock and charges a card. A decline is a plain refusal. */
public class Shop {
  public record Nothing() {}

  public record Stock(long reserved) {
    public record Reserve() implements Step<Stock> {
      public Stock apply(Stock stock, Turn<Stock> turn) {
        return new Stock(stock.reserved + 1);
      }

      public Stock undo(Stock stock, Turn<Stock> turn) {
        return new Stock(stock.reserved - 1);
      }
    }
  }

  public record Bank(URI api) {
    public record Charge(String id) implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) throws Refusal {
        if (answer.status() == 402) throw new Refusal("declined");
        if (answer.status() != 200) throw answer.retryLater();
        return id;
      }

      public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/refund"), this), this::read);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("stock", new Stock(0))
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3)))
        .saga(Saga.of("checkout", Nothing.class, plan -> {
          plan.step("reserve", (in, done) -> new Stock.Reserve().to("lamp"));
          return plan.step("charge", (in, done) -> new Bank.Charge(done.id()));
        })));
  }
}
