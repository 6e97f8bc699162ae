import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;

/** Each plan holds an item, and has a deadline of 6 s and a charge that never gets through. */
public class Shop {
  static final Duration DAY = Duration.ofDays(1);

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

  public record Pay(URI uri) {
    public record Charge(String ref) implements HttpAction<Pay, String>, ExternalStep<Pay, String> {
      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.uri.resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        throw answer.retryLater();
      }

      public CompletionStage<?> undo(Pay pay, String id, Attempt attempt) {
        return attempt.http(Http.post(pay.uri.resolve("/refund"), this), this::read);
      }
    }
  }

  public record Order() {}

  public record Word() {}

  static void charge(Plan<Order> plan) {
    plan.step("charge", (order, done) -> new Pay.Charge(done.id()));
  }

  static Saga<Order, Void> buy(String name, Consumer<Plan<Order>> rest) {
    return Saga.of(name, Order.class, plan -> {
      plan.deadline(Duration.ofSeconds(6));
      plan.undoIndependently();
      var held = plan.step("hold", (order, done) -> new Stock.Hold().to(done.id()));
      rest.accept(plan);
      return held;
    });
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("stock", new Stock(0))
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3)))
        .saga(buy("after", plan -> {
          plan.awaitSignal("a", Word.class, DAY);
          charge(plan);
        }))
        .saga(buy("before", plan -> {
          charge(plan);
          plan.awaitSignal("a", Word.class, DAY);
        }))
        .saga(buy("skipped", plan -> {
          plan.awaitSignalIf("a", (order, done) -> false, Word.class, DAY);
          charge(plan);
        }))
        .saga(buy("continued", plan -> {
          plan.awaitSignalOrContinue("a", Word.class, Duration.ofSeconds(10));
          charge(plan);
        }))
        .saga(buy("beside", plan -> {
          charge(plan);
          plan.alongside().awaitSignal("a", Word.class, DAY);
        }))
        .saga(buy("both", plan -> {
          plan.awaitSignal("a", Word.class, DAY);
          plan.alongside().awaitSignalOrContinue("b", Word.class, Duration.ofSeconds(2));
          charge(plan);
        }))
        .saga(buy("unheard", plan -> plan.awaitSignal("a", Word.class, Duration.ofSeconds(10)))));
  }
}
