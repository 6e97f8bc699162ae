package dev.skald.testkit.cluster;

import java.time.Instant;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Virtual time, and what is due to happen in it. Ties run in the order they were scheduled. */
public final class Timeline {
  /** The true time at which every simulation starts. */
  public static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

  private static final long START_MILLIS = START.toEpochMilli();

  private record Due(long micros, long order, Runnable task) implements Comparable<Due> {
    @Override
    public int compareTo(Due other) {
      return micros != other.micros
          ? Long.compare(micros, other.micros)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Due> queue = new PriorityQueue<>();
  private long micros;
  private long aheadMicros;
  private long skippedMillis;
  private long scheduled;
  private long lastArrivalMicros;

  /** The time that has been lived through, which leaves out what was skipped. */
  public long micros() {
    return micros;
  }

  /** What a right clock shows, in epoch milliseconds. */
  public long trueMillis() {
    return START_MILLIS + skippedMillis + Math.max(micros, aheadMicros) / 1000;
  }

  /** The event under way has taken until then, which only it can see on the clocks. */
  void runAheadTo(long untilMicros) {
    aheadMicros = untilMicros;
  }

  /** How many events there have been. */
  public long events() {
    return scheduled;
  }

  public void afterMicros(long delay, Runnable task) {
    queue.add(new Due(micros + Math.max(0, delay), scheduled++, task));
  }

  public void afterMillis(long delay, Runnable task) {
    afterMicros(delay * 1000, task);
  }

  /** As {@link #afterMicros}, for something in transit that {@link #awaitArrivals} waits for. */
  public void arriveAfterMicros(long delay, Runnable arrival) {
    lastArrivalMicros = Math.max(lastArrivalMicros, micros + delay);
    afterMicros(delay, arrival);
  }

  /** Runs until all that is now in transit has arrived. */
  public void awaitArrivals() {
    runFor(Math.max(0, lastArrivalMicros - micros) / 1000 + 1);
  }

  public void runFor(long millis) {
    runUntil(() -> false, millis);
  }

  /** Runs until {@code condition} holds, but for {@code limitMillis} at most. Says if it holds. */
  public boolean runUntil(BooleanSupplier condition, long limitMillis) {
    long end = micros + limitMillis * 1000;
    while (!condition.getAsBoolean()) {
      Due next = queue.peek();
      if (next == null || next.micros > end) {
        micros = end;
        return false;
      }
      queue.remove();
      micros = next.micros;
      next.task.run();
      aheadMicros = 0;
    }
    return true;
  }

  /** Moves the calendar on, and every wall clock with it, without a tick of monotonic time. */
  public void skip(long millis) {
    skippedMillis += Math.max(0, millis);
  }

  long skippedMillis() {
    return skippedMillis;
  }
}
