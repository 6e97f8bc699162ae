import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** Build 2 gives a charge another name. */
public class Shop {
  public record Cards(URI api) {
    public record Charge(String ref) implements HttpAction<Cards, String> {
      public String callName() {
        return ref; // build 1
        return "bill-" + ref; // build 2
      }

      public Http.Request request(Cards cards, Attempt attempt) {
        return Http.post(cards.api.resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "done";
      }
    }
  }

  public record Account(long bills) {
    @Exposed
    public record Pay(String ref) implements Event<Account> {
      public Account apply(Account old, Turn<Account> turn) {
        turn.call(new Cards.Charge(ref));
        return new Account(old.bills + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .object("account", new Account(0))
        .service(Service.of("cards", Cards.class, new Cards(URI.create(config.app("cards")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
