import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A sale with an optional read, at a database that takes 60 calls at once. Sleeping stands for its work. */
public class Sales {
  public record Orders() {
    public record Disputes(long millis) implements ExternalRead<Orders, Integer> {
      public CompletionStage<Integer> run(Orders orders, Attempt attempt) {
        return attempt.fetch(() -> query(millis));
      }
    }

    public record Insert(String id) implements ExternalStep<Orders, Integer> {
      public CompletionStage<Integer> run(Orders orders, Attempt attempt) {
        return attempt.blockingUnderKey(key -> query(2));
      }

      public CompletionStage<?> undo(Orders orders, Integer row, Attempt attempt) {
        return attempt.blockingUnderKey(key -> query(2));
      }
    }
  }

  static int query(long millis) throws InterruptedException {
    Thread.sleep(millis);
    return 0;
  }

  public record Sale(long readMillis) {}

  public static void main(String[] args) {
    var sale = Saga.of("sale", Sale.class, plan -> {
      plan.deadline(Duration.ofSeconds(30));
      plan.read("risk", (in, done) -> new Orders.Disputes(in.readMillis())).within(Duration.ofSeconds(Long.getLong("within"))).orDefault(0);
      return plan.step("record", (in, done) -> new Orders.Insert(done.id()));
    });
    Skald.run(args, config -> App.named("sales").saga(sale).service(Service.of("orders", Orders.class, new Orders())
        .withKeyLifetime(Duration.ofDays(3650)).withLimits(0, 60)));
  }
}
