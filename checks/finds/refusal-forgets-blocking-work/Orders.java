import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A step that spends a voucher, unless it has already, and charges the rest. A folder stands in for a database. */
public class Orders {
  public record Billing(URI api, Path spent) {
    public record Pay(String voucher, boolean looksFirst) implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        Path row = billing.spent.resolve(voucher);
        return attempt
            .fetch(Http.post(billing.api.resolve("/is-spent"), this))
            .thenCompose(
                found ->
                    looksFirst && found.json(Boolean.class)
                        ? CompletableFuture.completedStage(row)
                        : attempt.blocking(() -> Files.writeString(row, attempt.idempotencyKey())))
            .thenCompose(spent -> attempt.http(Http.post(billing.api.resolve("/charges"), this), Billing::read));
      }

      public CompletionStage<?> undo(Billing billing, String charge, Attempt attempt) {
        return attempt.blocking(() -> Files.deleteIfExists(billing.spent.resolve(voucher)));
      }
    }

    static String read(Http.Response answer) throws Refusal {
      if (answer.status() == 402) throw Refusal.keyChecked("the card was declined");
      if (answer.status() != 200) throw answer.retryLater();
      return "paid";
    }
  }

  public static void main(String[] args) {
    Saga<Boolean, String> order =
        Saga.of("order", Boolean.class, plan -> plan.step("pay", (looks, done) -> new Billing.Pay(done.id(), looks)));
    Path spent = Path.of(System.getProperty("spent"));
    Skald.run(
        args,
        config ->
            App.named("orders")
                .saga(order)
                .service(Service.of("billing", Billing.class, new Billing(URI.create(config.app("provider")), spent)).withKeyLifetime(Duration.ofHours(3))));
  }
}
