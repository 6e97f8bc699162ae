import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.*;

/** A card terminal answers a charge only once the till has looked up its prompt, and then its confirmation. */
public class Orders {
  public record Billing(URI api) {
    public record Pay(boolean control) implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        Http.Request confirm = Http.post(billing.api.resolve("/confirm"), this);
        CompletionStage<String> charge = attempt.http(Http.post(billing.api.resolve("/charges"), this), this::read);
        CompletionStage<?> prompt = attempt.fetch(Http.post(billing.api.resolve("/prompt"), this));
        CompletionStage<?> confirmed = control ? attempt.fetch(confirm) : prompt.thenCompose(shown -> attempt.fetch(confirm));
        return charge.thenCombine(confirmed, (paid, unused) -> paid);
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
