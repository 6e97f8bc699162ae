import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/** A bill charges once. */
public class Shop {
  public record Cards(URI api) {
    public record Charge(String ref, long cents) implements HttpAction<Cards, String>, ExternalStep<Cards, String> {
      public Http.Request request(Cards cards, Attempt attempt) {
        return Http.post(cards.api.resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "done";
      }

      public CompletionStage<?> undo(Cards cards, String result, Attempt attempt) {
        return attempt.http(Http.post(cards.api.resolve("/refund"), Map.of("ref", ref)), this::read);
      }
    }
  }

  public record Bill(long cents) {}

  static Saga<Bill, String> bill(int version, String step) {
    return Saga.of("bill", version, Bill.class,
        plan -> plan.step(step, (bill, done) -> new Cards.Charge(done.id(), bill.cents())));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .saga(bill(1, "charge"))
        .service(Service.of("cards", Cards.class, new Cards(URI.create(config.app("cards")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
