import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** An order is one charge, and a 400 is a plain refusal. */
public class Shop {
  public record Pay(URI api) {
    public record Charge(String ref) implements HttpAction<Pay, String>, ExternalStep<Pay, String> {
      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) throws Refusal {
        if (answer.status() == 400) throw new Refusal("it is invalid");
        if (answer.status() != 200) throw answer.retryLater();
        return "paid";
      }

      public CompletionStage<?> undo(Pay pay, String charge, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/refund"), this), this::read);
      }
    }
  }

  public record Order() {}

  static final Saga<Order, String> ORDER = Saga.of("order", Order.class, plan ->
      plan.deadline(Duration.ofHours(1)).step("charge", (order, done) -> new Pay.Charge(done.id())));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").saga(ORDER)
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
