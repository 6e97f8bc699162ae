import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/** A sale has a fraud check at one service, and then a charge at another. The charge may take 3 s. */
public class Shop {
  public record Fraud(URI api) {
    public record Check(String sale) implements ExternalRead<Fraud, String> {
      public CompletionStage<String> run(Fraud fraud, Attempt attempt) {
        return attempt.fetch(Http.post(fraud.api().resolve("/checks"), this)).thenApply(Shop::textOf);
      }
    }
  }

  public record Bank(URI api) {
    public record Charge(String sale) implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/charges"), this);
      }

      public String read(Http.Response answer) {
        return textOf(answer);
      }

      public CompletionStage<?> undo(Bank bank, String id, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/refunds"), Map.of("id", id)), Shop::textOf);
      }
    }
  }

  static String textOf(Http.Response answer) {
    if (answer.status() != 200) throw answer.retryLater();
    return answer.json(String.class);
  }

  public record Sale() {}

  public static void main(String[] args) {
    var sale = Saga.of("sale", Sale.class, plan -> {
      plan.read("check", (in, done) -> new Fraud.Check(done.id()));
      return plan.step("charge", (in, done) -> new Bank.Charge(done.id())).within(Duration.ofSeconds(3));
    });
    Skald.run(args, config -> App.named("shop").saga(sale)
        .service(Service.of("fraud", Fraud.class, new Fraud(URI.create(config.app("fraud")))))
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider"))))
            .withKeyLifetime(Duration.ofHours(24))));
  }
}
