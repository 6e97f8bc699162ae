import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A step charges through a blocking client. If its token has expired, it makes the same charge again at once. */
public class Orders {
  public record Billing(URI api) {
    public record Pay(String order) implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        String key = attempt.idempotencyKey();
        return attempt.blocking(
            () -> {
              try {
                return billing.post("/charges", key);
              } catch (Refusal expired) {
                return billing.post("/charges", key);
              }
            });
      }

      public CompletionStage<?> undo(Billing billing, String charge, Attempt attempt) {
        return attempt.blocking(() -> billing.post("/refunds", attempt.idempotencyKey()));
      }
    }

    String post(String path, String key) throws Exception {
      var connection = (HttpURLConnection) api.resolve(path).toURL().openConnection();
      connection.setRequestMethod("POST");
      connection.setRequestProperty("Idempotency-Key", key);
      int status = connection.getResponseCode();
      connection.disconnect();
      if (status == 401) throw new Refusal("the token has expired");
      if (status != 200) throw new java.io.IOException("the service answered " + status);
      return "paid";
    }
  }

  public static void main(String[] args) {
    Saga<String, String> order =
        Saga.of("order", String.class, plan -> plan.step("pay", (name, done) -> new Billing.Pay(name)));
    Skald.run(
        args,
        config ->
            App.named("orders")
                .saga(order)
                .service(Service.of("billing", Billing.class, new Billing(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
