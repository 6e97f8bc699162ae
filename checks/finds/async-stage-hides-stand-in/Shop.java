import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.*;

/** An action times out a stage that its attempt gave, and joins that with slower work in one of several ways. */
public class Shop {
  public record Receipt(String id) {}

  public record Bank(URI api) {
    public record Charge(String style) implements ExternalStep<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        CompletableFuture<String> timed = attempt
            .http(Http.post(bank.api.resolve("/charge"), Map.of("style", style)), answer -> answer.json(Receipt.class).id())
            .thenApply(String::strip).toCompletableFuture().completeOnTimeout("not charged", 1, TimeUnit.SECONDS);
        CompletableFuture<String> slower = new CompletableFuture<String>().completeOnTimeout("", 3, TimeUnit.SECONDS);
        return switch (style) {
          case "combined" -> timed.thenCombine(slower, String::concat);
          case "swapped" -> slower.thenCombine(timed, String::concat);
          case "async" -> timed.thenCombineAsync(slower, String::concat);
          default -> timed.thenCombine(slower, String::concat).thenApplyAsync(String::strip);
        };
      }

      public CompletionStage<?> undo(Bank bank, String charge, Attempt attempt) {
        return attempt.http(Http.post(bank.api.resolve("/refund"), Map.of("charge", charge)), answer -> "");
      }
    }
  }

  static final Saga<Bank.Charge, String> SALE =
      Saga.of("sale", Bank.Charge.class, plan -> plan.step("charge", (charge, done) -> charge));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("bank")))).withKeyLifetime(Duration.ofDays(1)))
        .saga(SALE));
  }
}
