import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** Build 2 retires the saga, and keeps its action. Build 1 places the saga by prefix, and build 3 does not. */
public class Shop {
  public record Bank(URI api) {
    public record Charge(String order) implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "done";
      }

      public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/refund"), this), this::read);
      }
    }
  }

  public record Cart() {}

  public record Customer(int orders) {}

  public static void main(String[] args) {
    Saga<Cart, Void> checkout = Saga.of("checkout", Cart.class, plan -> {
      plan.step("pay", (cart, done) -> new Bank.Charge(done.id()));
      return plan.awaitSignal("review", Void.class, Duration.ofDays(1));
    });
    Skald.run(args, config -> App.named("shop")
        .object("customer", new Customer(0))
        .saga(checkout) // build 1,3
        .placeByPrefix("checkout") // build 1
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
