package dev.skald.core.call;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells a call that a fault has held up from one that came on time. A busy cluster delays calls
 * too, but only briefly, and it keeps them coming. A stall leaves a gap.
 */
final class Lateness {
  /**
   * A call that took this much longer than usual to arrive was held up, if calls have been missing.
   */
  static final long LATE_MILLIS = 100;

  /**
   * One that took this much longer was held up in any case, since admission keeps queues shorter.
   */
  private static final long VERY_LATE_MILLIS = 1000;

  /** The usual delay may rise by this share of the time for which calls keep arriving. */
  private static final double DELAY_RISE = 0.5;

  /**
   * Calls come in clumps. A gap is at least this many seconds of them; fewer could make no surge.
   */
  private static final double GAP_SECONDS = 0.25;

  /**
   * A gap that no late call fills was a lull. It is forgotten as this many seconds of calls come.
   */
  private static final double LULL_SECONDS = 0.5;

  /** The least that an action's calls have lately taken to arrive. */
  private static final class UsualDelay {
    double millis;
    long seenAt;
  }

  private final Demand demand;
  private final Map<String, UsualDelay> delays = new HashMap<>();

  /** How many fewer calls have arrived lately than the normal rate would give. */
  private double missing;

  /** Whether a gap has opened that later calls have not yet filled. */
  private boolean inGap;

  private long arrivedAt;

  Lateness(Demand demand, long now) {
    this.demand = demand;
    arrivedAt = now;
  }

  /** Takes a call whose cause arose {@code age} ago, and counts it as demand if it is. */
  boolean wasHeldUp(Call call, long age, long now) {
    boolean undo = call.purpose() == Call.Purpose.UNDO;
    double lateBy = undo ? age : age - usualDelay(call.action(), age, now);
    if (lateBy > VERY_LATE_MILLIS) {
      demand.recall(age, now);
      // The calls that were held up for less are still to come.
      missing = undo ? missing : Math.max(missing, demand.normalRate());
      return true;
    }
    demand.count(age, now);
    int normal = demand.normalRate();
    missing = Math.min(missing + normal * (now - arrivedAt) / 1000.0, normal);
    arrivedAt = now;
    inGap = missing >= (inGap ? 1 : GAP_SECONDS * normal) && !demand.surging();
    boolean late = inGap && lateBy > LATE_MILLIS;
    double forgotten = late ? 0 : missing / Math.max(1, LULL_SECONDS * normal);
    missing = Math.max(0, missing - 1 - forgotten);
    return late;
  }

  private double usualDelay(String action, long age, long now) {
    UsualDelay usual = delays.computeIfAbsent(action, unused -> new UsualDelay());
    long flowing = Math.clamp(now - usual.seenAt, 0, LATE_MILLIS);
    usual.millis = Math.min((double) age, usual.millis + DELAY_RISE * flowing);
    usual.seenAt = now;
    return usual.millis;
  }
}
