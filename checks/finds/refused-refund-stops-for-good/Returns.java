import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A sale charges a card, and is then always undone. */
public class Returns {
  public record Bank(URI api) {
    public record Charge() implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) throws Refusal {
        if (answer.status() == 403) throw new Refusal("the merchant's balance is too low");
        if (answer.status() != 200) throw answer.retryLater();
        return "done";
      }

      public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/refund"), this), this::read);
      }
    }
  }

  public record Sale() {}

  public static void main(String[] args) {
    Saga<Sale, String> sale = Saga.of("sale", Sale.class, plan -> {
      var charge = plan.step("charge", (in, done) -> new Bank.Charge());
      plan.require("stock", (in, done) -> false, "sold out");
      return charge;
    });
    Skald.run(args, config -> App.named("returns")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofSeconds(10)))
        .saga(sale));
  }
}
