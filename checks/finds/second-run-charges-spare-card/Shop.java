import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.*;

/** An action races its charge against the end of a quote. It then gets the receipt, or else turns to the spare card. */
public class Shop {
  public record Receipt(String id) {}

  public record Bank(URI api) {
    CompletionStage<String> ask(Attempt attempt, Http.Request request) {
      return attempt.http(request, answer -> answer.json(Receipt.class).id());
    }

    public record Charge(String sale, long quoteEndsAt) implements ExternalStep<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        long left = quoteEndsAt - attempt.now().toEpochMilli();
        CompletableFuture<String> timer = left > 0
            ? new CompletableFuture<String>().completeOnTimeout("late", left, TimeUnit.MILLISECONDS)
            : CompletableFuture.completedFuture("late");
        CompletionStage<String> charge = bank.ask(attempt, Http.post(bank.api().resolve("/charge"), Map.of("sale", sale)));
        return timer.applyToEither(charge, first -> first).thenCompose(first -> first.equals("late")
            ? attempt.then(new Spare(sale))
            : bank.ask(attempt, Http.get(bank.api().resolve("/receipt"))));
      }

      public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
        return bank.ask(attempt, Http.post(bank.api().resolve("/refund"), Map.of("sale", sale)));
      }
    }

    public record Spare(String sale) implements Action<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.ask(attempt, Http.post(bank.api().resolve("/spare"), Map.of("sale", sale)));
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("bank")))).withKeyLifetime(Duration.ofDays(1)))
        .saga(Saga.of("sale", Bank.Charge.class, plan -> plan.step("charge", (charge, done) -> charge))));
  }
}
