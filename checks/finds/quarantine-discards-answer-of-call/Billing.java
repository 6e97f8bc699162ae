import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** An account charges a card, and has a query that can be slow. */
public class Billing {
  public record Bank(URI api) {
    public record Charge(String id) implements HttpAction<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) throws Refusal {
        if (answer.status() == 402) throw new Refusal("declined");
        if (answer.status() != 200) throw answer.retryLater();
        return id;
      }
    }
  }

  public record Account(String outcome) {
    @Exposed
    public record Bill() implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.call(new Bank.Charge(turn.key()), new Charged());
        return new Account("pending");
      }
    }

    public record Charged() implements Callback<Account, String> {
      public Account apply(Account account, Outcome<String> outcome, Turn<Account> turn) {
        return new Account(outcome instanceof Outcome.Refused<String>(String reason) ? reason : "paid");
      }
    }

    @Exposed
    public record Report(long millis) implements Query<Account, String> {
      public String read(Account account, View view) {
        for (long end = System.nanoTime() + millis * 1_000_000; System.nanoTime() < end; ) {
          Thread.interrupted();
          LockSupport.parkNanos(10_000_000);
        }
        return account.outcome;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("billing").object("account", new Account(""))
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
