package dev.skald.testkit.cluster;

import dev.skald.core.shard.ShardStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Lets a cluster's time pass, and skips the stretches in which it only waits for a timer. */
public final class Pace {
  /** Longer than a loop's tick, on which the gauges depend. */
  private static final long LOOK_MILLIS = 25;

  private static final long SLOWEST_LOOK_MILLIS = 500;

  /** A wait gives up after this much time that could not be skipped. */
  private static final long PATIENCE_MILLIS = 300_000;

  /** How long work that falls due at the very end of {@link #advance} is given. */
  private static final long AFTERMATH_MILLIS = 2000;

  private static final long NEVER = Long.MAX_VALUE;
  private static final List<String> LEVELS =
      List.of(
          "outboxBytes",
          "inboxBytes",
          "queuedRequests",
          "slowTurns",
          "callsInFlight",
          "uncommittedBytes",
          "sweeping");

  /**
   * What the shards' leaders say is left to do.
   *
   * @param busy whether something is moving, or a shard has no leader
   * @param entries the sum of their logs' lengths
   * @param nextDue the earliest timer
   * @param nextWorkDue the earliest that is not a schedule's
   */
  private record Outlook(boolean busy, long entries, long nextDue, long nextWorkDue) {}

  private final Cluster cluster;
  private final Timeline time;

  public Pace(Cluster cluster) {
    this.cluster = cluster;
    time = cluster.time();
  }

  /** Lets {@code duration} pass, and then lets what fell due finish. */
  public void advance(Duration duration) {
    long end = time.trueMillis() + duration.toMillis();
    pass(end, Long.MAX_VALUE, outlook -> false);
    pass(end + AFTERMATH_MILLIS, Long.MAX_VALUE, outlook -> !outlook.busy && outlook.nextDue > end);
  }

  /** Lets time pass until no message, call or saga is left, or {@code limit}. Says if none is. */
  public boolean settle(Duration limit) {
    return await(limit, outlook -> !outlook.busy && outlook.nextWorkDue == NEVER);
  }

  /** Lets time pass until no message is on its way, or {@code limit}. Says if none is. */
  public boolean deliver(Duration limit) {
    return await(limit, outlook -> !outlook.busy);
  }

  /** As {@link #settle}, but no schedule may be left either. */
  public boolean drain(Duration limit) {
    return await(limit, outlook -> !outlook.busy && outlook.nextDue == NEVER);
  }

  /** Lets time pass until {@code condition} holds, or {@code limit}. Says if it holds. */
  public boolean until(BooleanSupplier condition, Duration limit) {
    return condition.getAsBoolean() || await(limit, outlook -> condition.getAsBoolean());
  }

  private boolean await(Duration limit, Predicate<Outlook> enough) {
    return pass(
        time.trueMillis() + limit.toMillis(), time.micros() + PATIENCE_MILLIS * 1000, enough);
  }

  private boolean pass(long end, long lastMicros, Predicate<Outlook> enough) {
    long pause = 0;
    while (time.trueMillis() < end && time.micros() < lastMicros) {
      Outlook outlook = watch();
      if (enough.test(outlook)) {
        return true;
      }
      if (!outlook.busy && outlook.nextDue > time.trueMillis()) {
        time.skip(Math.min(outlook.nextDue, end) - time.trueMillis());
        pause = 0;
      }
      time.runFor(Math.clamp(end - time.trueMillis(), 0, pause));
      pause = Math.min(SLOWEST_LOOK_MILLIS, pause + pause / 2 + 10);
    }
    return false;
  }

  /** Nodes can't all be asked at one instant, so quiet means two looks with no commit between. */
  private Outlook watch() {
    Outlook first = look();
    if (first.busy) {
      return first;
    }
    time.runFor(LOOK_MILLIS);
    Outlook second = look();
    return second.equals(first)
        ? second
        : new Outlook(true, second.entries, second.nextDue, second.nextWorkDue);
  }

  private Outlook look() {
    Collection<ShardStatus> leaders = cluster.leaders().values();
    boolean busy = leaders.size() < cluster.topology().shards().size();
    long entries = 0;
    long nextDue = NEVER;
    long nextWorkDue = NEVER;
    for (ShardStatus leader : leaders) {
      Map<String, Long> gauges = leader.gauges();
      // A leader that has not yet begun to run turns has no gauges.
      busy |= LEVELS.stream().anyMatch(level -> gauges.getOrDefault(level, 1L) > 0);
      entries += leader.applied();
      nextDue = Math.min(nextDue, gauges.getOrDefault("nextDue", NEVER));
      nextWorkDue = Math.min(nextWorkDue, gauges.getOrDefault("nextWorkDue", NEVER));
    }
    return new Outlook(busy, entries, nextDue, nextWorkDue);
  }
}
