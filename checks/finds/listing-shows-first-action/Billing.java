import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** The manual's hand-over: register the customer, and then charge. */
public class Billing {
  public record Reply(String id) {}

  static String idOf(Http.Response answer) {
    if (answer.status() != 200) throw answer.retryLater();
    return answer.json(Reply.class).id();
  }

  public record Pay(URI api) {
    public record Register(String ref) implements ExternalStep<Pay, String> {
      public CompletionStage<String> run(Pay pay, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/customers"), this), Billing::idOf)
            .thenCompose(customer -> attempt.then(new Charge("invoice-of-" + ref, customer)));
      }

      public CompletionStage<?> undo(Pay pay, String id, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/refund"), this), Billing::idOf);
      }
    }

    public record Charge(String ref, String customer) implements HttpAction<Pay, String> {
      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        return idOf(answer);
      }
    }
  }

  public record Order() {}

  static final Saga<Order, String> ORDER =
      Saga.of("order", Order.class, plan -> plan.step("pay", (order, done) -> new Pay.Register(done.id())));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("billing").saga(ORDER).service(
        Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
