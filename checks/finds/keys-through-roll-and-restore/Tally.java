import dev.skald.api.*;
import java.time.Instant;

public class Tally {
  /** {@code rungAt} is the latest time that a reminder was due. */
  public record Counter(long count, long rung, long rungAt, long outOfOrder) {
    @Exposed
    public record Add(String text, long remindAt) implements Command<Counter, String> {
      public Reply<Counter, String> apply(Counter c, Turn<Counter> turn) {
        Instant soonest = turn.now().plusSeconds(1);
        Instant asked = Instant.ofEpochMilli(remindAt);
        turn.schedule("r" + c.count, asked.isAfter(soonest) ? asked : soonest, new Ring());
        return new Reply<>(new Counter(c.count + 1, c.rung, c.rungAt, c.outOfOrder), c.count + ":" + text);
      }
    }

    public record Ring() implements Event<Counter> {
      public Counter apply(Counter c, Turn<Counter> turn) {
        long due = turn.dueAt().toEpochMilli();
        if (due % 5000 == 0) { // So slow that its handler's firings are put off.
          java.util.concurrent.locks.LockSupport.parkNanos(30_000_000);
        }
        return new Counter(c.count, c.rung + 1, Math.max(due, c.rungAt), c.outOfOrder + (due < c.rungAt ? 1 : 0));
      }
    }
  }

  public static void main(String[] args) {
    dev.skald.node.Skald.run(args, config -> App.named("tally").object("counter", new Counter(0, 0, 0, 0)));
  }
}
