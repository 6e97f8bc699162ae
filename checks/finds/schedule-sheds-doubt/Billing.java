import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** An account is billed some seconds after its client asks. */
public class Billing {
  public record Receipt(String id) {}

  public record Pay(URI api) {
    public record Charge(String ref) implements HttpAction<Pay, String>, ExternalStep<Pay, String> {
      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return answer.json(Receipt.class).id();
      }

      public CompletionStage<?> undo(Pay pay, String charge, Attempt attempt) {
        return attempt.http(Http.post(pay.api().resolve("/refund"), this), this::read);
      }
    }
  }

  public record Account(long billed) {
    @Exposed
    public record BillLater(String ref, long seconds) implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.schedule("bill", turn.now().plusSeconds(seconds), new Bill(ref));
        return account;
      }
    }

    public record Bill(String ref) implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.call(new Pay.Charge(ref));
        return new Account(account.billed() + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("billing").object("account", new Account(0))
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
