import dev.skald.api.*;
import dev.skald.node.Skald;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A step that charges a card or, failing that, spends a voucher. A folder stands in for a database. */
public class Orders {
  public record Billing(URI api, Path spent) {
    public record Pay(boolean losesAnswer) implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        return attempt
            .http(Http.post(billing.api.resolve("/charges"), this), Billing::read)
            .exceptionallyCompose(refused -> attempt.blocking(() -> spendVoucher(billing, attempt)));
      }

      private String spendVoucher(Billing billing, Attempt attempt) throws IOException {
        Files.writeString(billing.spent.resolve("voucher"), attempt.idempotencyKey());
        if (losesAnswer && attempt.number() == 1) throw new IOException("the connection broke after the commit");
        return "voucher";
      }

      public CompletionStage<?> undo(Billing billing, String means, Attempt attempt) {
        return means.equals("card")
            ? attempt.http(Http.post(billing.api.resolve("/refunds"), this), Billing::read)
            : attempt.blocking(() -> Files.deleteIfExists(billing.spent.resolve("voucher")));
      }
    }

    static String read(Http.Response answer) throws Refusal {
      if (answer.status() == 403) throw new Refusal("the request was rejected");
      if (answer.status() != 200) throw answer.retryLater();
      return "card";
    }
  }

  public static void main(String[] args) {
    Saga<Boolean, String> order =
        Saga.of("order", Boolean.class, plan -> plan.step("pay", (loses, done) -> new Billing.Pay(loses)));
    Path spent = Path.of(System.getProperty("spent"));
    Skald.run(
        args,
        config ->
            App.named("orders")
                .saga(order)
                .service(Service.of("billing", Billing.class, new Billing(URI.create(config.app("provider")), spent)).withKeyLifetime(Duration.ofHours(3))));
  }
}
