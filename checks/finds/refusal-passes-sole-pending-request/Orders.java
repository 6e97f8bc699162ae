import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A step makes a refusal of whatever its charge's reader throws. */
public class Orders {
  public record Billing(URI api) {
    public record Pay(String order) implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        return attempt
            .http(Http.post(billing.api.resolve("/charges"), this), Billing::read)
            .exceptionallyCompose(thrown -> CompletableFuture.failedStage(new Refusal("it is not paid")));
      }

      public CompletionStage<?> undo(Billing billing, String charge, Attempt attempt) {
        return attempt.http(Http.post(billing.api.resolve("/refunds"), this), Billing::read);
      }
    }

    static String read(Http.Response answer) throws Refusal {
      if (answer.status() == 402) throw Refusal.keyChecked("the card was declined");
      if (answer.status() != 200) throw answer.retryLater();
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
