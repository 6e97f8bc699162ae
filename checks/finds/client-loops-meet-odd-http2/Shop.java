import dev.skald.api.*;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

public class Shop {
  public record Pay(URI api) {
    public record Charge(String ref, int sent, int wanted) implements HttpAction<Pay, String>, ExternalStep<Pay, String> {
      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.api().resolve("/charge/" + ref + "/" + wanted), new byte[sent]);
      }

      /** The answer is its own reference, again and again. */
      public String read(Http.Response answer) throws Refusal {
        if (answer.status() == 400) throw new Refusal("it is invalid");
        if (answer.status() != 200) throw answer.retryLater();
        return new String(answer.body()).equals((ref + ";").repeat(wanted)) ? "paid" : "another answer, of " + answer.body().length;
      }

      public CompletionStage<?> undo(Pay pay, String charge, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/refund/" + ref + "/0"), ""), answer -> "");
      }
    }
  }

  public record Order(int sent, int wanted) {}

  static final Saga<Order, String> ORDER = Saga.of("order", Order.class, plan ->
      plan.deadline(Duration.ofHours(1)).step("charge", (order, done) -> new Pay.Charge(done.id(), order.sent(), order.wanted())));

  public static void main(String[] args) {
    dev.skald.node.Skald.run(args, config -> App.named("shop").saga(ORDER)
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
