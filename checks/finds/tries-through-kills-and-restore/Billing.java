import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A bill has two rounds on its card and then a spare, waits to be confirmed, and pays a seller who may refuse. */
public class Billing {
  public record Cases(long open) {
    public record Open() implements Event<Cases> {
      public Cases apply(Cases cases, Turn<Cases> turn) {
        return new Cases(cases.open + 1);
      }
    }
  }

  public record Pay(URI uri) {
    public record Charge(String ref, String card) implements HttpAction<Pay, String>, ExternalStep<Pay, String> {
      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.uri.resolve("/charge"), this);
      }

      public String read(Http.Response answer) throws Refusal {
        return switch (answer.status()) {
          case 200 -> card;
          case 402 -> throw Refusal.keyChecked("declined");
          default -> throw answer.retryLater();
        };
      }

      public CompletionStage<?> undo(Pay pay, String id, Attempt attempt) {
        return attempt.http(Http.post(pay.uri.resolve("/refund"), this), this::read);
      }
    }
  }

  public record Bill(String card) {}

  public record Word(boolean good) {}

  static Saga<Bill, String> bill(int version) {
    return Saga.of("bill", version, Bill.class, plan -> {
      var charge = plan.step("charge", (bill, done) -> new Pay.Charge(done.id(), bill.card))
          .within(Duration.ofSeconds(25))
          .retryRefusals(Duration.ofSeconds(15))
          .orElse("spare", (bill, done) -> new Pay.Charge(done.id(), "spare"));
      plan.awaitSignal("confirmed", Word.class, Duration.ofDays(1)).matching((bill, word) -> word.good);
      plan.pointOfNoReturn();
      plan.finish("payout", (bill, done) -> new Pay.Charge(done.id(), "closed"))
          .onRefused("dispute", (bill, done, reason) -> new Cases.Open().to("all"));
      return charge.map(card -> version + " " + card);
    });
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("billing").object("cases", new Cases(0))
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3)))
        .saga(bill(1)).saga(bill(2)));
  }
}
