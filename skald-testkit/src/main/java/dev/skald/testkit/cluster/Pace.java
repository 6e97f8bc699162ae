package dev.skald.testkit.cluster;

import dev.skald.core.host.ShardStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Lets a cluster's time pass, and skips the stretches in which it only waits for a timer. */
public final class Pace {
  private static final long FIRST_LOOK_MILLIS = 10;
  private static final long SLOWEST_LOOK_MILLIS = 1000;

  /**
   * What the shards' leaders say is left to do.
   *
   * @param busy whether something is moving, or a shard has no leader
   * @param unfinished sagas, calls and parked messages that wait
   * @param nextDue the earliest timer, or {@code Long.MAX_VALUE}
   */
  private record Outlook(boolean busy, long unfinished, long nextDue) {}

  private final Cluster cluster;
  private final Timeline time;

  public Pace(Cluster cluster) {
    this.cluster = cluster;
    time = cluster.time();
  }

  /** Lets {@code duration} pass, and then lets what fell due finish. */
  public void advance(Duration duration) {
    long end = time.trueMillis() + duration.toMillis();
    pass(end, outlook -> false);
    time.runFor(FIRST_LOOK_MILLIS);
    pass(end + 5 * SLOWEST_LOOK_MILLIS, outlook -> !outlook.busy && outlook.nextDue > end);
  }

  /** Lets time pass until no message, call or saga is left, or {@code limit}. Says if none is. */
  public boolean settle(Duration limit) {
    return pass(
        time.trueMillis() + limit.toMillis(), outlook -> !outlook.busy && outlook.unfinished == 0);
  }

  /** As {@link #settle}, but no schedule may be left either. */
  public boolean drain(Duration limit) {
    return pass(
        time.trueMillis() + limit.toMillis(),
        outlook -> !outlook.busy && outlook.unfinished == 0 && outlook.nextDue == Long.MAX_VALUE);
  }

  /** Lets time pass until {@code condition} holds, or {@code limit}. Says if it holds. */
  public boolean until(BooleanSupplier condition, Duration limit) {
    return pass(time.trueMillis() + limit.toMillis(), outlook -> condition.getAsBoolean());
  }

  private boolean pass(long end, Predicate<Outlook> enough) {
    long look = FIRST_LOOK_MILLIS;
    while (true) {
      Outlook outlook = look();
      if (enough.test(outlook)) {
        return true;
      }
      if (time.trueMillis() >= end) {
        return false;
      }
      if (!outlook.busy && outlook.nextDue > time.trueMillis()) {
        time.skip(Math.min(outlook.nextDue, end) - time.trueMillis());
        look = FIRST_LOOK_MILLIS;
      }
      time.runFor(Math.max(1, Math.min(look, end - time.trueMillis())));
      look = Math.min(SLOWEST_LOOK_MILLIS, look + look / 2);
    }
  }

  private Outlook look() {
    Collection<ShardStatus> leaders = cluster.leaders().values();
    boolean busy = leaders.size() < cluster.layout().shards();
    long unfinished = 0;
    long nextDue = Long.MAX_VALUE;
    for (ShardStatus leader : leaders) {
      Map<String, Long> gauges = leader.gauges();
      busy |= gauges.isEmpty() || gauges.getOrDefault("outboxBytes", 0L) > 0;
      unfinished += gauges.getOrDefault("runningSagas", 0L);
      nextDue = Math.min(nextDue, gauges.getOrDefault("nextDue", Long.MAX_VALUE));
    }
    return new Outlook(busy, unfinished, nextDue);
  }
}
