import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A payment is posted, and hands over to an action that books it. */
public class Shop {
  public record Receipt(String id) {}

  public record Bank(URI api, URI books) {
    static String idOf(Http.Response answer) {
      if (answer.status() != 200) throw answer.retryLater();
      return answer.json(Receipt.class).id();
    }

    public record Charge(String ref) implements ExternalStep<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/charge"), this), Bank::idOf)
            .thenCompose(id -> attempt.then(new Book(id)));
      }

      public CompletionStage<?> undo(Bank bank, String id, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/refund"), this), Bank::idOf);
      }
    }

    public record Book(String id) implements HttpAction<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.books().resolve("/book"), this);
      }

      public String read(Http.Response answer) {
        return idOf(answer);
      }
    }
  }

  public record Order() {}

  static final Saga<Order, String> BUY = Saga.of("buy", Order.class, plan -> {
    plan.deadline(Duration.ofHours(1));
    return plan.step("charge", (order, done) -> new Bank.Charge(done.id()));
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("api")), URI.create(config.app("books")))).withKeyLifetime(Duration.ofHours(3)))
        .saga(BUY));
  }
}
