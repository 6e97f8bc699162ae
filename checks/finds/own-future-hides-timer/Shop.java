import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.*;

/** An action goes on from a cached token's stage, so all its later stages are the JDK's. Some have a timer of 1 s. */
public class Shop {
  public record Receipt(String id) {}

  public record Bank(URI api) {
    CompletionStage<String> post(Attempt attempt, String path) {
      return attempt.http(Http.post(api.resolve(path), Map.of()), answer -> answer.json(Receipt.class).id());
    }

    public record Charge(String style, int computeMillis) implements ExternalStep<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        for (long end = System.nanoTime() + computeMillis * 1_000_000L; System.nanoTime() < end; ) Thread.onSpinWait();
        CompletableFuture<String> charge = CompletableFuture.completedFuture("token").thenCompose(token -> bank.post(attempt, "/charge"));
        return switch (style) {
          case "chain" -> charge.thenCompose(id -> attempt.then(new Post("/receipt")));
          case "stand-in" -> charge.completeOnTimeout("not charged", 1, TimeUnit.SECONDS).thenCombine(pause(), String::concat);
          default -> charge.orTimeout(1, TimeUnit.SECONDS).exceptionallyCompose(late -> pause().thenCompose(over -> attempt.then(new Post("/spare"))));
        };
      }

      public CompletionStage<?> undo(Bank bank, String charge, Attempt attempt) {
        return bank.post(attempt, "/refund");
      }
    }

    public record Post(String path) implements Action<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.post(attempt, path);
      }
    }
  }

  static CompletableFuture<String> pause() {
    return new CompletableFuture<String>().completeOnTimeout("", 3, TimeUnit.SECONDS);
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("bank")))).withKeyLifetime(Duration.ofDays(1)))
        .saga(Saga.of("sale", Bank.Charge.class, plan -> plan.step("charge", (charge, done) -> charge))));
  }
}
