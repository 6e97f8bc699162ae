import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

public class Shop {
  public record Cards(URI api) {
    public record Charge(String ref) implements HttpAction<Cards, String>, ExternalStep<Cards, String> {
      public Http.Request request(Cards cards, Attempt attempt) {
        return Http.post(cards.api.resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "done";
      }

      public CompletionStage<?> undo(Cards cards, String result, Attempt attempt) {
        return attempt.http(Http.post(cards.api.resolve("/refund"), this), this::read);
      }
    }

    public record Payout(String ref) implements HttpAction<Cards, String> {
      public Http.Request request(Cards cards, Attempt attempt) {
        return Http.post(cards.api.resolve("/payout"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "done";
      }
    }
  }

  public record Sale(long cents) {}

  public record Approval(String by) {}

  static final Saga<Sale, String> SALE = Saga.of("sale", Sale.class, plan -> {
    plan.step("charge", (sale, done) -> new Cards.Charge(done.id()));
    plan.step("postage", (sale, done) -> new Cards.Charge(done.id() + "-postage"));
    plan.awaitSignal("approved", Approval.class, Duration.ofHours(1));
    plan.pointOfNoReturn();
    return plan.action("payout", (sale, done) -> new Cards.Payout(done.id()));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").saga(SALE)
        .service(Service.of("cards", Cards.class, new Cards(URI.create(config.app("cards")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
