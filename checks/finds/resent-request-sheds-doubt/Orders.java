import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.*;

/** A charge that tries once more at once, under the same key, before it lets its attempt fail. */
public class Orders {
  public record Billing(URI api) {
    public record Pay(boolean control) implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        Http.Request charge =
            Http.post(billing.api.resolve("/charges"), this).header("Idempotency-Key", attempt.idempotencyKey());
        CompletionStage<String> first = attempt.http(charge, this::read);
        return control ? first : first.exceptionallyCompose(thrown -> attempt.http(charge, this::read));
      }

      public CompletionStage<?> undo(Billing billing, String charge, Attempt attempt) {
        return attempt.http(Http.post(billing.api.resolve("/refunds"), this), this::read);
      }

      String read(Http.Response answer) throws Refusal {
        if (answer.status() == 403) throw new Refusal("the gateway turned the request away");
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
