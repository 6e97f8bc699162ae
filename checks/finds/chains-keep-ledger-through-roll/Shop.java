import static java.util.concurrent.CompletableFuture.completedStage;
import static java.util.concurrent.CompletableFuture.failedStage;

import dev.skald.api.*;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/** The actions that a payments team writes. The same source runs on 0.6.0 and on this release. */
public class Shop {
  public record Order(String way, String card, boolean kept) {}

  public record Made(String id, String status) {}

  public record Bank(URI api) {
    Http.Request post(String path, String order, String what) {
      return Http.post(api.resolve(path), Map.of("order", order, "what", what));
    }

    static Made made(Http.Response answer) throws Refusal {
      if (answer.status() == 402) throw Refusal.keyChecked("declined");
      if (answer.status() != 200) throw answer.retryLater();
      return answer.json(Made.class);
    }

    /** A blocking client, as a JDBC driver is. */
    String insert(String key, String order, String card) throws Exception {
      HttpURLConnection link = (HttpURLConnection) api.resolve("/charge").toURL().openConnection();
      link.setRequestProperty("Idempotency-Key", key);
      link.setDoOutput(true);
      link.setReadTimeout(5000);
      link.getOutputStream().write("{\"order\":\"%s\",\"what\":\"%s\"}".formatted(order, card).getBytes());
      if (link.getResponseCode() == 402) throw Refusal.keyChecked("declined");
      return new String(link.getInputStream().readAllBytes()).split("\"")[3];
    }

    public record Pay(String id, Order order) implements ExternalStep<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        Http.Request charge = bank.post("/charge", id, order.card());
        return switch (order.way()) {
          case "spare" -> attempt.http(charge, Bank::made).thenApply(Made::id)
              .exceptionallyCompose(failure -> failure.getCause() instanceof Refusal
                  ? attempt.then(new Charge(id, "spare")) : failedStage(failure));
          case "capture" -> attempt.fetch(bank.post("/token", id, ""))
              .thenCompose(token -> attempt.http(bank.post("/authorize", id, order.card()), Bank::made))
              .thenApply(Made::id)
              .thenCompose(authorized -> attempt.then(new Charge(id, authorized)));
          case "token" -> attempt.fetch(bank.post("/token", id, "")).thenCompose(token -> {
            if (token.status() != 200) throw token.retryLater();
            return attempt.http(charge.header("Authorization", "Bearer t"), Bank::made).thenApplyAsync(Made::id);
          });
          case "blocking" -> attempt.blocking(() -> bank.insert(attempt.idempotencyKey(), id, order.card()));
          case "poll" -> attempt.http(charge, Bank::made).thenCompose(made -> attempt.then(new Await(id)));
          case "look" -> attempt.fetch(bank.post("/find", id, "")).thenCompose(found -> switch (found.status()) {
            case 200 -> completedStage(found.json(Made.class).id());
            case 404 -> attempt.http(charge, Bank::made).thenApply(Made::id);
            default -> throw found.retryLater();
          });
          default -> throw new IllegalArgumentException(order.way());
        };
      }

      public CompletionStage<?> undo(Bank bank, String charge, Attempt attempt) {
        return attempt.http(bank.post("/refund", id, charge), Bank::made)
            .thenCompose(refund -> attempt.then(new CreditNote(id)));
      }
    }

    public record Charge(String order, String with) implements HttpAction<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return bank.post("/charge", order, with);
      }

      public String read(Http.Response answer) throws Refusal {
        return made(answer).id();
      }
    }

    public record Await(String order) implements Action<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return attempt.fetch(bank.post("/find", order, "")).thenApply(found -> {
          if (found.status() != 200) throw found.retryLater();
          Made made = found.json(Made.class);
          if (made.status().equals("pending")) throw new RetryLater("pending", Duration.ofMillis(300));
          return made.id();
        });
      }
    }

    public record CreditNote(String order) implements Action<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return attempt.http(bank.post("/credit", order, ""), Bank::made).thenApply(Made::id);
      }
    }
  }

  public static void main(String[] args) {
    dev.skald.node.Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider"))))
            .withAccount("shop") 
            .withKeyLifetime(Duration.ofHours(24)))
        .saga(Saga.of("order", Order.class, plan -> {
          var paid = plan.deadline(Duration.ofSeconds(8)).step("pay", (order, done) -> new Bank.Pay(done.id(), order));
          plan.require("kept", (order, done) -> order.kept(), "it was sent back");
          return paid;
        })));
  }
}
