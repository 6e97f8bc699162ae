import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;

/** A service's actions share a reader, which throws for any error. A charge makes a refusal of a 402. */
public class Orders {
  static final class ApiError extends RuntimeException {
    final int status;

    ApiError(int status) {
      super("the service answered " + status);
      this.status = status;
    }
  }

  public record Billing(URI api) {
    public record Pay(boolean readerRefuses) implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        return attempt
            .http(Http.post(billing.api.resolve("/charges"), this), this::read)
            .exceptionallyCompose(
                thrown -> {
                  Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
                  boolean declined = cause instanceof ApiError error && error.status == 402;
                  return CompletableFuture.failedStage(declined ? new Refusal("the card was declined") : cause);
                });
      }

      public CompletionStage<?> undo(Billing billing, String charge, Attempt attempt) {
        return attempt.http(Http.post(billing.api.resolve("/refunds"), this), this::read);
      }

      String read(Http.Response answer) throws Refusal {
        if (readerRefuses && answer.status() == 402) throw new Refusal("the card was declined");
        if (answer.status() != 200) throw new ApiError(answer.status());
        return "paid";
      }
    }
  }

  public static void main(String[] args) {
    Saga<Boolean, String> order =
        Saga.of("order", Boolean.class, plan -> plan.step("pay", (direct, done) -> new Billing.Pay(direct)));
    Skald.run(
        args,
        config ->
            App.named("orders")
                .saga(order)
                .service(Service.of("billing", Billing.class, new Billing(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
