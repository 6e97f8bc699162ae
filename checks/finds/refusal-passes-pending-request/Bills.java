import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A step that splits a bill between two cards. Its reader waits for a pending payment as the manual's recipes do. */
public class Bills {
  public record Cards(URI api) {
    CompletionStage<String> both(String path, Attempt attempt) {
      return post(path, "ann", attempt).thenCombine(post(path, "bob", attempt), String::concat);
    }

    CompletionStage<String> post(String path, String card, Attempt attempt) {
      Http.Request request = Http.post(api.resolve(path), card);
      return attempt.http(request.header("Idempotency-Key", attempt.idempotencyKey() + "-" + card), Cards::read);
    }

    static String read(Http.Response answer) throws Refusal {
      if (answer.status() == 402) throw Refusal.keyChecked("the card was declined");
      if (answer.status() != 200) throw answer.retryLater();
      String status = answer.json(String.class);
      if (!status.equals("succeeded")) throw new RetryLater("the payment is " + status, Duration.ofSeconds(1));
      return status;
    }

    public record Split() implements ExternalStep<Cards, String> {
      public CompletionStage<String> run(Cards cards, Attempt attempt) {
        return cards.both("/charges", attempt);
      }

      public CompletionStage<?> undo(Cards cards, String result, Attempt attempt) {
        return cards.both("/refunds", attempt);
      }
    }
  }

  public static void main(String[] args) {
    Saga<String, String> bill = Saga.of("bill", String.class, plan -> plan.step("pay", (table, done) -> new Cards.Split()));
    Skald.run(
        args,
        config ->
            App.named("bills")
                .saga(bill)
                .service(Service.of("cards", Cards.class, new Cards(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
