import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.*;

/** An action times out a stage that its attempt gave, and joins the outcome with a slower look-up. */
public class Shop {
  public record Receipt(String id) {}

  public record Bank(URI api) {
    public record Charge(String style) implements ExternalStep<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        CompletionStage<String> charge =
            attempt.http(Http.post(bank.api.resolve("/charge"), Map.of("style", style)), answer -> answer.json(Receipt.class).id());
        CompletionStage<String> outcome = switch (style) {
          case "harmless" -> timed(attempt.harmless(charge));
          case "raced" -> charge.applyToEither(timed(lookUp(attempt, 5000)), first -> first);
          default -> timed(charge);
        };
        return outcome.thenCombine(lookUp(attempt, 3000), String::concat);
      }

      public CompletionStage<?> undo(Bank bank, String charge, Attempt attempt) {
        return attempt.http(Http.post(bank.api.resolve("/refund"), Map.of("charge", charge)), answer -> "");
      }
    }
  }

  static CompletionStage<String> timed(CompletionStage<String> stage) {
    return stage.thenApply(String::strip).toCompletableFuture().completeOnTimeout("not charged", 1, TimeUnit.SECONDS);
  }

  static CompletionStage<String> lookUp(Attempt attempt, long millis) {
    return attempt.fetch(() -> {
      Thread.sleep(millis);
      return "";
    });
  }

  static final Saga<Bank.Charge, String> SALE =
      Saga.of("sale", Bank.Charge.class, plan -> plan.step("charge", (charge, done) -> charge));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("bank")))).withKeyLifetime(Duration.ofDays(1)))
        .saga(SALE));
  }
}
