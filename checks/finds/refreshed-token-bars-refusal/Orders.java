import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.*;

/** A charge that is sent again with a new token after a 401, and hands over to a spare card if it is declined. */
public class Orders {
  static String read(Http.Response answer) throws Refusal {
    if (answer.status() == 401) return "expired";
    if (answer.status() == 402) throw Refusal.keyChecked("the card was declined");
    if (answer.status() != 200) throw answer.retryLater();
    return "paid";
  }

  public record Billing(URI api) {
    public record Spare() implements Action<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        return attempt.http(
            Http.post(billing.api.resolve("/spare"), this).header("Authorization", "Bearer new"), Orders::read);
      }
    }

    public record Pay(boolean control) implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        return charge(billing, attempt, "old")
            .thenCompose(
                said ->
                    said.equals("expired")
                        ? attempt
                            .fetch(Http.post(billing.api.resolve("/token"), this))
                            .thenCompose(token -> charge(billing, attempt, "new"))
                        : CompletableFuture.completedStage(said))
            .exceptionallyCompose(
                thrown ->
                    thrown.getCause() instanceof Refusal
                        ? attempt.then(new Spare())
                        : CompletableFuture.failedStage(thrown));
      }

      CompletionStage<String> charge(Billing billing, Attempt attempt, String token) {
        return attempt.http(
            Http.post(billing.api.resolve("/charges"), this)
                .header("Idempotency-Key", attempt.idempotencyKey())
                .header("Authorization", "Bearer " + token),
            Orders::read);
      }

      public CompletionStage<?> undo(Billing billing, String charge, Attempt attempt) {
        return attempt.http(Http.post(billing.api.resolve("/refunds"), this));
      }
    }
  }

  public static void main(String[] args) {
    Saga<Boolean, String> order =
        Saga.of("order", Boolean.class, plan -> plan.step("pay", (control, done) -> new Billing.Pay(control)));
    Skald.run(
        args,
        config ->
            App.named("orders")
                .saga(order)
                .service(Service.of("billing", Billing.class, new Billing(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
