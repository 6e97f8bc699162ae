import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A saga that charges a card, with the token, and in build 2 the account, that its JVM is given. */
public class Shop {
  public record Bank(URI api, String token) {
    public record Charge(String ref) implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api.resolve("/charge?token=" + bank.token), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return ref;
      }

      public CompletionStage<?> undo(Bank bank, String charge, Attempt attempt) {
        return attempt.http(Http.post(bank.api.resolve("/refund"), this), this::read);
      }
    }
  }

  public record Cart(String ref) {}

  public static void main(String[] args) {
    Saga<Cart, String> checkout =
        Saga.of("checkout", Cart.class, plan -> {
          plan.deadline(Duration.ofHours(1));
          return plan.step("pay", (cart, done) -> new Bank.Charge(cart.ref));
        });
    Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")), System.getProperty("token")))
            .withAccount(System.getProperty("token").split("-")[0]) // build 2
            .withKeyLifetime(Duration.ofHours(3)))
        .saga(checkout));
  }
}
