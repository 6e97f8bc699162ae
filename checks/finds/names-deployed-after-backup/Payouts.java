import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** A seller is paid by a call, which has a name in build 2. */
public class Payouts {
  public record Pay(URI api) {
    public record Payout(String ref) implements HttpAction<Pay, String> {
      public String callName() { // build 2
        return ref; // build 2
      } // build 2

      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "paid";
      }
    }
  }

  public record Seller() {
    @Exposed
    public record PayOut(String ref) implements Event<Seller> {
      public Seller apply(Seller seller, Turn<Seller> turn) {
        turn.call(new Pay.Payout(ref));
        return seller;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("payouts").object("seller", new Seller()).service(
        Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
