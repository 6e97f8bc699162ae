import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** Build 2 charges at a new service, which has limits. */
public class Shop {
  public record Bank(URI api) {
    public record Charge(String who) implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) { return Http.post(bank.api(), this); }
      public String read(Http.Response answer) { return "paid"; }
      public CompletionStage<?> undo(Bank bank, String paid, Attempt attempt) { return attempt.http(Http.post(bank.api(), this), answer -> "refunded"); }
    }
  }

  public record Mail(URI api) { // build 2
    public record Charge(String who) implements HttpAction<Mail, String>, ExternalStep<Mail, String> { // build 2
      public Http.Request request(Mail bank, Attempt attempt) { return Http.post(bank.api(), this); } // build 2
      public String read(Http.Response answer) { return "paid"; } // build 2
      public CompletionStage<?> undo(Mail bank, String paid, Attempt attempt) { return attempt.http(Http.post(bank.api(), this), answer -> "refunded"); } // build 2
    } // build 2
  } // build 2

  public record Wallet(long spent) {}

  public static void main(String[] args) {
    Skald.run(args, config -> {
      URI api = URI.create(config.app("api"));
      Saga<String, String> checkout = Saga.of("checkout", String.class, plan -> {
        plan.deadline(Duration.ofSeconds(Long.parseLong(config.app("deadline"))));
        return plan.step("pay", (customer, done) -> new Bank.Charge(customer)); // build 1
        return plan.step("pay", (customer, done) -> new Mail.Charge(customer)); // build 2
      });
      return App.named("shop").object("wallet", new Wallet(0)).saga(checkout)
          .service(Service.of("mail", Mail.class, new Mail(api)).withKeyLifetime(Duration.ofDays(1)).withLimits(100, 10)) // build 2
          .service(Service.of("bank", Bank.class, new Bank(api)).withKeyLifetime(Duration.ofDays(1)));
    });
  }
}
