import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletionStage;

/** Two actions that decide something and then hand over, as the manual advises. */
public class Billing {
  public record Reply(String id) {}

  static String idOf(Http.Response answer) {
    if (answer.status() != 200) throw answer.retryLater();
    return answer.json(Reply.class).id();
  }

  public record Pay(URI api) {
    /** Pays from the customer's credit if that is enough, and otherwise by card. */
    public record ByBestMeans(String ref) implements ExternalStep<Pay, String> {
      public CompletionStage<String> run(Pay pay, Attempt attempt) {
        return attempt.fetch(Http.post(pay.api().resolve("/credit"), this)).thenCompose(found ->
            attempt.then(idOf(found).equals("enough") ? new FromCredit(ref) : new ByCard(ref)));
      }

      public CompletionStage<?> undo(Pay pay, String id, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/refund"), this), Billing::idOf);
      }
    }

    public record FromCredit(String ref) implements Action<Pay, String> {
      public CompletionStage<String> run(Pay pay, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/charge"), Map.of("ref", ref, "by", "credit")), Billing::idOf);
      }
    }

    public record ByCard(String ref) implements Action<Pay, String> {
      public CompletionStage<String> run(Pay pay, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/charge"), Map.of("ref", ref, "by", "card")), Billing::idOf);
      }
    }

    /** For a service whose keys must be UUIDs. */
    public record WithUuid(String ref) implements ExternalStep<Pay, String> {
      public CompletionStage<String> run(Pay pay, Attempt attempt) {
        return attempt.then(new Send(ref, UUID.randomUUID().toString()));
      }

      public CompletionStage<?> undo(Pay pay, String id, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/refund"), this), Billing::idOf);
      }
    }

    public record Send(String ref, String key) implements Action<Pay, String> {
      public CompletionStage<String> run(Pay pay, Attempt attempt) {
        var request = Http.post(pay.api().resolve("/charge"), Map.of("ref", ref)).header("Idempotency-Key", key);
        return attempt.http(request, Billing::idOf);
      }
    }
  }

  public record Order(boolean uuid) {}

  static final Saga<Order, String> ORDER = Saga.of("order", Order.class, plan ->
      plan.step("pay", (order, done) -> order.uuid() ? new Pay.WithUuid(done.id()) : new Pay.ByBestMeans(done.id())));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("billing").saga(ORDER)
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
