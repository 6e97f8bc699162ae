import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A step charges two cards at once, with no readers, and is refused if either is declined. */
public class Shop {
  public record Bank(URI api) {
    public record Pay(String order) implements ExternalStep<Bank, String> {
      CompletionStage<Http.Response> post(Bank bank, Attempt attempt, String path) {
        return attempt.http(Http.post(bank.api().resolve("/" + path), this)
            .header("Idempotency-Key", attempt.idempotencyKey() + "-" + path));
      }

      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return post(bank, attempt, "first")
            .thenCombine(post(bank, attempt, "second"), (a, b) -> Math.max(a.status(), b.status()))
            .thenCompose(worst -> worst == 200
                ? CompletableFuture.completedStage("paid")
                : CompletableFuture.failedStage(worst == 402 ? new Refusal("declined") : new IllegalStateException()));
      }

      public CompletionStage<?> undo(Bank bank, String result, Attempt attempt) {
        return post(bank, attempt, "refund");
      }
    }
  }

  public record Cart() {}

  public static void main(String[] args) {
    Saga<Cart, String> checkout = Saga.of("checkout", Cart.class, plan -> plan.step("pay", (cart, done) -> new Bank.Pay(done.id())));
    Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3)))
        .saga(checkout));
  }
}
