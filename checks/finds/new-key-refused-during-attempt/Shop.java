import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Map;

/** A final step, which the bank may refuse for good. */
public class Shop {
  public record Bank(URI api) {
    public record Capture(String order) implements HttpAction<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/capture"), Map.of("order", order));
      }

      public String read(Http.Response answer) throws Refusal {
        if (answer.status() == 402) throw Refusal.keyChecked("declined");
        if (answer.status() != 200) throw answer.retryLater();
        return "done";
      }
    }
  }

  public record Cart() {}

  public static void main(String[] args) {
    Saga<Cart, String> checkout = Saga.of("checkout", Cart.class, plan -> {
      plan.pointOfNoReturn();
      return plan.finish("capture", (cart, done) -> new Bank.Capture(done.id()));
    });
    Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3)))
        .saga(checkout));
  }
}
