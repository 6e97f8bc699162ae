import dev.skald.api.*;
import dev.skald.node.Skald;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/** Charges at the main gateway while that is up, and otherwise at a fallback. */
public class Shop {
  static String paid(Http.Response answer) {
    if (answer.status() != 200) throw answer.retryLater();
    return "paid";
  }

  public record Pay(URI api) {
    /** Stands for a provider's own library. */
    String chargeBlocking(String ref, String key) throws IOException {
      var connection = (HttpURLConnection) api.resolve("/charge").toURL().openConnection();
      connection.setDoOutput(true);
      connection.setRequestProperty("Idempotency-Key", key);
      connection.getOutputStream().write("{\"ref\": \"%s\", \"by\": \"main\"}".formatted(ref).getBytes());
      connection.getInputStream().close();
      return "paid";
    }

    public record Charge(String ref, boolean blocking) implements ExternalStep<Pay, String> {
      public CompletionStage<String> run(Pay pay, Attempt attempt) {
        return attempt.fetch(Http.post(pay.api().resolve("/health"), Map.of())).thenCompose(health -> {
          if (health.status() != 200) return attempt.then(new Fallback(ref));
          if (blocking) return attempt.blocking(() -> pay.chargeBlocking(ref, attempt.idempotencyKey()));
          return attempt.http(Http.post(pay.api().resolve("/charge"), Map.of("ref", ref, "by", "main")), Shop::paid);
        });
      }

      public CompletionStage<?> undo(Pay pay, String charge, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/refund"), this), Shop::paid);
      }
    }

    public record Fallback(String ref) implements Action<Pay, String> {
      public CompletionStage<String> run(Pay pay, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/charge"), Map.of("ref", ref, "by", "fallback")), Shop::paid);
      }
    }
  }

  public record Order(boolean blocking) {}

  static final Saga<Order, String> ORDER = Saga.of("order", Order.class, plan ->
      plan.step("charge", (order, done) -> new Pay.Charge(done.id(), order.blocking())));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").saga(ORDER)
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
