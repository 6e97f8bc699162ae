package dev.skald.tidewell;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A customer's activity and reminders. {@code digest} depends on the order of the events. */
public record Customer(
    long events, long digest, long sent, long remindersFired, List<Reminder> reminders) {
  private static final long MODULUS = 1_000_000_007;
  private static final int REMINDERS_KEPT = 16;
  private static final long YEAR_10000 = 253_402_300_800_000L;

  /** A reminder that has fired. Times are epoch milliseconds. */
  public record Reminder(String id, long dueAt, long firedAt) {}

  /** Counts an event, and passes one on to another customer if asked to. */
  @Exposed
  public record Track(long seq, @Nullable String forwardTo) implements Event<Customer> {
    public Track {
      Require.notNegative("seq", seq);
      if (forwardTo != null) {
        Require.key("forwardTo", forwardTo);
      }
    }

    @Override
    public Customer apply(Customer c, Turn<Customer> turn) {
      long sent = c.sent;
      if (forwardTo != null) {
        sent++;
        turn.send(new Track(sent, null), forwardTo);
      }
      long digest = (c.digest * 31 + seq % MODULUS) % MODULUS;
      return new Customer(c.events + 1, digest, sent, c.remindersFired, c.reminders);
    }
  }

  /** Sets the reminder {@code id} for {@code at}, in epoch milliseconds. */
  @Exposed
  public record Remind(String id, long at) implements Event<Customer> {
    public Remind {
      Require.key("id", id);
      Require.that(at >= 0 && at < YEAR_10000, "at must be epoch milliseconds, from 1970 to 9999");
    }

    @Override
    public Customer apply(Customer c, Turn<Customer> turn) {
      turn.schedule(id, Instant.ofEpochMilli(at), new Fire(id, at));
      return c;
    }
  }

  /** A reminder has fallen due. */
  public record Fire(String id, long dueAt) implements Event<Customer> {
    @Override
    public Customer apply(Customer c, Turn<Customer> turn) {
      List<Reminder> last = new ArrayList<>(c.reminders);
      last.add(new Reminder(id, dueAt, turn.now().toEpochMilli()));
      if (last.size() > REMINDERS_KEPT) {
        last.removeFirst();
      }
      return new Customer(c.events, c.digest, c.sent, c.remindersFired + 1, List.copyOf(last));
    }
  }
}
