import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.*;

/** A charge that logs a warning if its request is slow, and in any case ends with that request's own stage. */
public class Orders {
  public record Billing(URI api) {
    public record Pay(boolean control) implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        CompletableFuture<String> charge =
            attempt.http(Http.post(billing.api.resolve("/charges"), this), this::read).toCompletableFuture();
        return attempt
            .fetch(
                () -> {
                  try {
                    charge.get(control ? 5000 : 100, TimeUnit.MILLISECONDS);
                  } catch (TimeoutException slow) {
                    System.out.println("the charge is slow");
                  }
                  return true;
                })
            .thenCompose(watched -> charge);
      }

      public CompletionStage<?> undo(Billing billing, String charge, Attempt attempt) {
        return attempt.http(Http.post(billing.api.resolve("/refunds"), this), this::read);
      }

      String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "paid";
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
