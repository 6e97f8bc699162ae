import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** Clients and handlers start orders, and a desk makes named payouts. */
public class Desk {
  public record Pay(URI api) {
    public record Charge(String ref) implements HttpAction<Pay, String>, ExternalStep<Pay, String> {
      public String callName() {
        return ref;
      }

      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "paid";
      }

      public CompletionStage<?> undo(Pay pay, String charge, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/refund"), this), this::read);
      }
    }
  }

  public record Clerk(long done, long refused) {
    @Exposed
    public record Work(String id) implements Event<Clerk> {
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        turn.start(ORDER, id, new Order(1), new Heard());
        turn.call(new Pay.Charge("payout-" + id), new Heard());
        return clerk;
      }
    }

    @Exposed
    public record Leave() implements Event<Clerk> {
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        turn.delete();
        return clerk;
      }
    }

    public record Heard() implements Callback<Clerk, String> {
      public Clerk apply(Clerk clerk, Outcome<String> outcome, Turn<Clerk> turn) {
        return outcome instanceof Outcome.Done
            ? new Clerk(clerk.done() + 1, clerk.refused())
            : new Clerk(clerk.done(), clerk.refused() + 1);
      }
    }
  }

  public record Order(long cents) {}

  static final Saga<Order, String> ORDER =
      Saga.of("order", Order.class, plan -> plan.step("charge", (order, done) -> new Pay.Charge(done.id())));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("desk").object("clerk", new Clerk(0, 0)).saga(ORDER)
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
