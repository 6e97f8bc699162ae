import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/** One build. Plan 1 pays at one provider, and plan 2 at another. */
public class Shop {
  public record Till(long sales) {
    public record Price(long items) implements StepWithResult<Till, Long> {
      public Reply<Till, Long> apply(Till till, Turn<Till> turn) {
        return new Reply<>(new Till(till.sales + 1), 100 * items);
      }

      public Till undo(Till till, Long cents, Turn<Till> turn) {
        return new Till(till.sales - 1);
      }
    }
  }

  static String done(Http.Response answer) {
    if (answer.status() != 200) throw answer.retryLater();
    return "done";
  }

  public record Cards(URI api) {
    public record Charge(String ref, long cents) implements HttpAction<Cards, String>, ExternalStep<Cards, String> {
      public Http.Request request(Cards cards, Attempt attempt) {
        return Http.post(cards.api.resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        return done(answer);
      }

      public CompletionStage<?> undo(Cards cards, String result, Attempt attempt) {
        return attempt.http(Http.post(cards.api.resolve("/refund"), Map.of("ref", ref)), this::read);
      }
    }
  }

  public record Bank(URI api) {
    public record Debit(String ref, long cents) implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api.resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        return done(answer);
      }

      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return attempt.http(Http.post(bank.api.resolve("/refund"), Map.of("ref", ref)), this::read);
      }
    }
  }

  /** A bill with no cents of its own is priced by the till. */
  public record Bill(long items, long cents) {}

  static Saga<Bill, String> bill(int version) {
    return Saga.of("bill", version, Bill.class, plan -> {
      var price = plan.step("price", (bill, done) -> new Till.Price(bill.items()).to("front"));
      return plan.step("pay", (bill, done) -> {
        long cents = bill.cents() > 0 ? bill.cents() : done.get(price);
        return version == 1 ? new Cards.Charge(done.id(), cents) : new Bank.Debit(done.id(), cents);
      });
    });
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("till", new Till(0)).saga(bill(1)).saga(bill(2))
        .service(Service.of("cards", Cards.class, new Cards(URI.create(config.app("cards")))).withKeyLifetime(Duration.ofHours(3)))
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("bank")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
