import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.*;

/** An order that is undone. Its undo gets a 202, sends the refund again, and only logs a failure of that. */
public class Orders {
  public record Billing(URI api) {
    public record Pay() implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        return attempt.http(Http.post(billing.api.resolve("/charges"), this), this::read);
      }

      public CompletionStage<?> undo(Billing billing, String charge, Attempt attempt) {
        Http.Request refund =
            Http.post(billing.api.resolve("/refunds"), this).header("Idempotency-Key", attempt.idempotencyKey());
        return attempt
            .http(refund, this::read)
            .exceptionallyCompose(taken -> attempt.http(refund, this::read).exceptionally(thrown -> "unconfirmed"));
      }

      String read(Http.Response answer) throws Refusal {
        if (answer.status() == 402) throw Refusal.keyChecked("it was declined");
        if (answer.status() != 200) throw answer.retryLater();
        return "taken";
      }
    }
  }

  public static void main(String[] args) {
    Saga<Boolean, String> order =
        Saga.of(
            "order",
            Boolean.class,
            plan -> {
              var paid = plan.step("pay", (kept, done) -> new Billing.Pay());
              plan.require("kept", (kept, done) -> kept, "it was sent back");
              return paid;
            });
    Skald.run(
        args,
        config ->
            App.named("orders")
                .saga(order)
                .service(Service.of("billing", Billing.class, new Billing(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
