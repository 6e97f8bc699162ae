package dev.skald.verify.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history. Times are microseconds on the client's own monotonic clock, and are never
 * compared between clients. A label names the series of figures that an entry counts toward.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
@JsonInclude(JsonInclude.Include.NON_NULL)
public sealed interface Entry {
  int VERSION = 1;

  /** Opens each file. A client writes {@code parts} files, one for each of its threads. */
  record Header(int version, Names names, long seed, int parts, long epochMillis)
      implements Entry {}

  /** Closes each file. Without it, something may have been sent that was not recorded. */
  record End() implements Entry {}

  /**
   * A checkout, with all its attempts.
   *
   * @param weight how many checkouts its wait stands for; 0 if the client didn't wait for it
   * @param seen the statuses given to requests made one after another
   * @param echoes the statuses given to duplicates that raced the first request
   * @param uncertain whether any attempt had an unknown outcome
   * @param shipment the order's shipment, as JSON, if it was read straight after the end
   */
  record Checkout(
      String label,
      int number,
      Cart cart,
      long intended,
      long ended,
      int weight,
      List<Status> seen,
      List<Status> echoes,
      boolean uncertain,
      @Nullable String shipment)
      implements Entry {}

  /**
   * Calls of one kind, sent together, with all their attempts.
   *
   * @param value the amount supplied, or the epoch millisecond at which reminders are due
   * @param outcomes a letter for each call
   */
  record Calls(
      String label, Kind kind, int[] keys, long value, String outcomes, long intended, long ended)
      implements Entry {
    public static final char ACKNOWLEDGED = 'a';

    /** No attempt can have had an effect. */
    public static final char REFUSED = 'r';

    public static final char UNKNOWN = 'u';

    /** What the calls do. */
    public enum Kind {
      RESTOCK,
      DEPOSIT,
      EVENT,
      FORWARD,
      REMIND
    }
  }

  /** A probe's events up to number {@code upTo}, from the first attempt to the first success. */
  record ProbeWrite(int probe, int upTo, long began, long ended, boolean acknowledged)
      implements Entry {}

  /** A probe's state as one node gave it. */
  record ProbeRead(int probe, int node, long events, long digest, long began, long ended)
      implements Entry {}

  /** A reminder had fired by {@code seenAt}, on a wall clock that the cluster shares. */
  record ReminderSeen(int sleeper, long dueAt, long seenAt) implements Entry {}

  /** A request that changes nothing, kept for its timing. */
  record Timed(String label, long intended, long ended, boolean answered) implements Entry {}

  /** An answer that the contract doesn't allow. */
  record Surprise(long time, String request, String answer) implements Entry {}
}
