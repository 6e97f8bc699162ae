import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.*;
import java.time.Duration;
import java.util.concurrent.*;

/** A step that has a first effect, and then tries to have a second in the way that its order names. */
public class Orders {
  public record Bank(URI api) {
    CompletionStage<String> post(Attempt attempt, String path, String way) {
      Http.Request request = Http.post(api.resolve(path), way).header("Idempotency-Key", attempt.idempotencyKey() + path);
      return attempt.http(request, answer -> switch (answer.status()) {
        case 200, 303 -> "paid";
        case 402 -> throw Refusal.keyChecked("declined");
        case 403 -> throw new Refusal("rejected");
        default -> throw answer.retryLater();
      });
    }

    CompletionStage<String> block(Attempt attempt, String path, String way) {
      return attempt.blocking(() -> {
        var connection = (HttpURLConnection) api.resolve(path).toURL().openConnection();
        connection.setRequestProperty("Idempotency-Key", attempt.idempotencyKey());
        connection.setDoOutput(true);
        connection.getOutputStream().write(('"' + way + '"').getBytes());
        connection.getInputStream().close();
        return "paid";
      });
    }

    public record Pay(String way) implements ExternalStep<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        if (way.equals("after-blocking")) return bank.block(attempt, "/first", way).thenCompose(paid -> bank.post(attempt, "/second", way));
        CompletableFuture<String> first = bank.post(attempt, "/first", way).toCompletableFuture();
        return switch (way) {
          case "only" -> first;
          case "in-turn" -> first.thenCompose(paid -> bank.post(attempt, "/second", way));
          case "blocking-fallback" -> first.exceptionallyCompose(no -> bank.block(attempt, "/second", way));
          case "slow-own" -> first.orTimeout(1, TimeUnit.SECONDS).exceptionallyCompose(late -> bank.post(attempt, "/second", way));
          case "slow-all" -> afterGivingUp(first).thenCompose(over -> bank.post(attempt, "/second", way));
          case "slow-hand-over" -> afterGivingUp(first).thenCompose(over -> attempt.then(new Spare(way)));
          default -> first.thenCombine(bank.post(attempt, "/second", way), String::concat);
        };
      }

      /** It ends once the charge on which it gave up has been answered. */
      static CompletionStage<?> afterGivingUp(CompletableFuture<String> charge) {
        return CompletableFuture.allOf(charge).orTimeout(1, TimeUnit.SECONDS)
            .handleAsync((paid, late) -> "", CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS));
      }

      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return bank.post(attempt, "/refund", way);
      }
    }

    public record Spare(String way) implements Action<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.post(attempt, "/second", way);
      }
    }
  }

  public static void main(String[] args) {
    Saga<String, String> order = Saga.of("order", String.class,
        plan -> plan.deadline(Duration.ofMinutes(10)).step("pay", (way, done) -> new Bank.Pay(way)));
    Skald.run(args, config -> App.named("orders").saga(order)
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
