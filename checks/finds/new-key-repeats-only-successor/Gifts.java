import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A step that pays for a gift card, and hands the payment over to the action that issues it. */
public class Gifts {
  public record Issuer(URI api) {
    public record Buy(String gift) implements ExternalStep<Issuer, String> {
      public CompletionStage<String> run(Issuer issuer, Attempt attempt) {
        return attempt
            .http(Http.post(issuer.api.resolve("/charges"), gift), Issuer::idOf)
            .thenCompose(charge -> attempt.then(new Issue(charge)));
      }

      public CompletionStage<?> undo(Issuer issuer, String card, Attempt attempt) {
        return attempt.http(Http.post(issuer.api.resolve("/refunds"), gift), Issuer::idOf);
      }
    }

    public record Issue(String charge) implements HttpAction<Issuer, String> {
      public Http.Request request(Issuer issuer, Attempt attempt) {
        return Http.post(issuer.api.resolve("/cards"), charge);
      }

      public String read(Http.Response answer) throws Refusal {
        return idOf(answer);
      }
    }

    static String idOf(Http.Response answer) throws Refusal {
      if (answer.status() == 402) throw Refusal.keyChecked("declined");
      if (answer.status() != 200) throw answer.retryLater();
      return answer.json(String.class);
    }
  }

  static final Saga<String, String> GIFT =
      Saga.of(
          "gift",
          String.class,
          plan -> {
            plan.deadline(java.time.Duration.ofHours(1));
            return plan.step("buy", (name, done) -> new Issuer.Buy(done.id()));
          });

  public static void main(String[] args) {
    Skald.run(
        args,
        config -> {
          var issuer = Service.of("issuer", Issuer.class, new Issuer(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3));
          return App.named("gifts").saga(GIFT).service(issuer.withKeys(KeyPolicy.DEFAULT.withLifetime(Duration.ofHours(3)).withoutLateEffects()));
        });
  }
}
