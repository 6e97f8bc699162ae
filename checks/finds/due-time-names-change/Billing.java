import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** A subscription is billed at intervals, under names that are made from the due time. */
public class Billing {
  public record Pay(URI api) {
    public record Charge(String ref, String due) implements HttpAction<Pay, String> {
      public String callName() {
        return due;
      }

      public Http.Request request(Pay pay, Attempt attempt) {
        return Http.post(pay.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "paid";
      }
    }
  }

  public record Account(long periods) {
    @Exposed
    public record Subscribe() implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.schedule("bill", Recurrence.every(Duration.ofSeconds(4)), new Bill());
        return account;
      }
    }

    public record Bill() implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.call(new Pay.Charge("period-" + (account.periods() + 1), turn.dueAt().toString()));
        return new Account(account.periods() + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("billing").object("account", new Account(0))
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
