import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** One charge, with the deadline of the sale in docs/libraries.md, at a bank that declares ample room. */
public class Payments {
  public record Bank(URI uri) {
    public record Charge(String id) implements ExternalStep<Bank, Integer> {
      public CompletionStage<Integer> run(Bank bank, Attempt attempt) {
        return attempt.http(Http.post(bank.uri().resolve("/charge"), id)).thenApply(answer -> 1);
      }

      public CompletionStage<?> undo(Bank bank, Integer charge, Attempt attempt) {
        return attempt.http(Http.post(bank.uri().resolve("/refund"), id));
      }
    }
  }

  public record Input() {}

  public static void main(String[] args) {
    var pay = Saga.of("pay", Input.class, plan -> {
      plan.deadline(Duration.ofSeconds(5));
      return plan.step("charge", (in, done) -> new Bank.Charge(done.id()));
    });
    Skald.run(args, config -> App.named("payments").saga(pay)
        .service(Service.of("bank", Bank.class, new Bank(URI.create(System.getProperty("bank"))))
            .withKeyLifetime(Duration.ofDays(1)).withLimits(1000, 0)));
  }
}
