import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Handlers that take a fixed time, so that a small client can crowd a shard. */
public class Tally {
  static void work() {
    for (long end = System.nanoTime() + 300_000; System.nanoTime() < end; ) Thread.onSpinWait();
  }

  public record Counter(long count, long disordered) {
    @Exposed
    public record Add(long number) implements Event<Counter> {
      public Counter apply(Counter counter, Turn<Counter> turn) {
        work();
        return new Counter(counter.count + 1, counter.disordered + (number == counter.count ? 0 : 1));
      }
    }

    public record Bump() implements StepWithResult<Counter, String> {
      public Reply<Counter, String> apply(Counter counter, Turn<Counter> turn) {
        work();
        return turn.reply(new Counter(counter.count + 1, 0), "done");
      }

      public Counter undo(Counter counter, String result, Turn<Counter> turn) {
        return new Counter(counter.count - 1, 0);
      }
    }
  }

  public record Order(String customer, java.util.List<String> counters) {}

  static final Saga<Order, String> ORDER = Saga.of("order", Order.class, plan -> {
    plan.deadline(Duration.ofMinutes(10)).fairBy("customer");
    return plan.<String>all("bump", (order, done) -> order.counters().stream().map(key -> new Counter.Bump().to(key)).toList())
        .map(results -> "done");
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("tally").object("counter", new Counter(0, 0)).saga(ORDER).placeByPrefix("counter"));
  }
}
