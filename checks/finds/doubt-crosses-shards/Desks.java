import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;

/** A desk passes an order on to another, which pays by a call with no name. */
public class Desks {
  public record Pay(URI api) {
    public record Payout(String ref) implements HttpAction<Pay, String> {
      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "paid";
      }
    }
  }

  public record Desk() {
    @Exposed
    public record Order(String ref) implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.send(new PayOut(ref), "far-" + ref);
        return desk;
      }
    }

    @Exposed
    public record PayOut(String ref) implements Event<Desk> {
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.call(new Pay.Payout(ref));
        return desk;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("desks").object("desk", new Desk()).service(
        Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay"))))));
  }
}
