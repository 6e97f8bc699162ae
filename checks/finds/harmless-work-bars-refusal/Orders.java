import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.locks.LockSupport;

/** A step goes on from a library's thread, reads a price in a blocking look-up, and charges it. */
public class Orders {
  public record Billing(URI api) {
    public record Pay(int gapMillis) implements ExternalStep<Billing, String> {
      public CompletionStage<String> run(Billing billing, Attempt attempt) {
        return CompletableFuture.completedFuture("token")
            .thenComposeAsync(
                token -> {
                  CompletionStage<Integer> price = attempt.fetch(() -> 10);
                  LockSupport.parkNanos(gapMillis * 1_000_000L);
                  return attempt.harmless(price);
                },
                gapMillis == 0 ? Runnable::run : Thread::startVirtualThread)
            .thenCompose(price -> attempt.http(Http.post(billing.api.resolve("/charges"), price), Billing::read));
      }

      public CompletionStage<?> undo(Billing billing, String charge, Attempt attempt) {
        return attempt.http(Http.post(billing.api.resolve("/refunds"), this));
      }
    }

    static String read(Http.Response answer) throws Refusal {
      if (answer.status() == 402) throw Refusal.keyChecked("the card was declined");
      if (answer.status() != 200) throw answer.retryLater();
      return "paid";
    }
  }

  public static void main(String[] args) {
    Saga<Integer, String> order =
        Saga.of("order", Integer.class, plan -> plan.step("pay", (gap, done) -> new Billing.Pay(gap)));
    Skald.run(
        args,
        config ->
            App.named("orders")
                .saga(order)
                .service(Service.of("billing", Billing.class, new Billing(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
