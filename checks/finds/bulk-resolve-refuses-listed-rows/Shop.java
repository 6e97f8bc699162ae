import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** Build 1 has two versions of the plan, and build 2 has one. */
public class Shop {
  public record Bank(URI api) {
    public record Charge(String order) implements HttpAction<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        throw answer.retryLater();
      }
    }
  }

  public record Cart() {}

  static Saga<Cart, String> checkout(int version) {
    return Saga.of("checkout", version, Cart.class, plan -> {
      plan.pointOfNoReturn();
      return plan.action("pay", (cart, done) -> new Bank.Charge(done.id()));
    });
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .saga(checkout(1))
        .saga(checkout(2)) // build 1
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
