import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** A seller is paid by a call with a name, or by one without. Build 2 changes no name. */
public class Payouts {
  public record Pay(URI api) {
    public record Payout(String ref, boolean named) implements HttpAction<Pay, String> {
      public String callName() {
        return named ? ref : null;
      }

      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "paid"; // build 1
        return "paid out"; // build 2
      }
    }
  }

  public record Seller(int paid) {
    @Exposed
    public record PayOut(String ref, boolean named) implements Event<Seller> {
      public Seller apply(Seller seller, Turn<Seller> turn) {
        turn.call(new Pay.Payout(ref, named), new Paid());
        return seller;
      }
    }

    public record Paid() implements Callback<Seller, String> {
      public Seller apply(Seller seller, Outcome<String> outcome, Turn<Seller> turn) {
        return new Seller(seller.paid + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("payouts").object("seller", new Seller(0)).service(
        Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
