package dev.skald.core.call;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures one shard's demand for one service. A call is counted in the second in which its cause
 * arose, such as its saga's start, and not when it arrives. So a stall on the way, and the rush
 * after it, leave the measure unchanged.
 */
final class Demand {
  /** A call is late once it has taken this much longer to arrive than its action's calls do. */
  static final long LATE_MILLIS = 100;

  /** The normal rate is the median of this many seconds. */
  private static final int SECONDS_MEASURED = 5;

  /** A call that was held up for longer brings back the rate from this long ago. */
  private static final int SECONDS_KEPT = 64;

  /** The usual delay may rise by this share of the time for which calls keep arriving. */
  private static final double DELAY_RISE = 0.5;

  /** The least that an action's calls have lately taken to arrive. */
  private static final class UsualDelay {
    double millis;
    long seenAt;
  }

  private final Map<String, UsualDelay> delays = new HashMap<>();

  // By second, in rings: the calls that arose in it, and the normal rate at its start.
  private final int[] arose = new int[SECONDS_KEPT];
  private final int[] normalThen = new int[SECONDS_KEPT];

  private long second;
  private int normalRate;
  private int beforeBacklog;
  private boolean distorted;
  private int served;

  Demand(int normalRate, long now) {
    this.normalRate = beforeBacklog = normalRate;
    second = Math.floorDiv(now, 1000);
    Arrays.fill(arose, normalRate);
    Arrays.fill(normalThen, normalRate);
    distorted = true;
  }

  /** Calls a second. */
  int normalRate() {
    return normalRate;
  }

  /** Counts a call whose cause arose {@code age} ago, and says whether it was held up since. */
  boolean arrivesLate(Call call, long age, long now) {
    long secondsAgo = Math.clamp(second - Math.floorDiv(now - age, 1000), 0, SECONDS_KEPT - 1);
    int slot = slot(second - secondsAgo);
    boolean late = age - usualDelay(call, age, now) > LATE_MILLIS;
    if (late && call.purpose() == Call.Purpose.UNDO) {
      return true; // It waited for its call to be settled, so it is part of a clean-up and no
      // demand.
    }
    arose[slot]++;
    if (!late) {
      return false;
    }
    if (secondsAgo > 1) {
      // The seconds in which such calls were missing must not pass for a fall in demand.
      normalRate = Math.max(normalRate, normalThen[slot]);
      beforeBacklog = Math.max(beforeBacklog, normalThen[slot]);
    }
    // No stall can add to a second's demand. If it was so high, the delay is a busy cluster's.
    return !surgedIn(second - secondsAgo);
  }

  /** Whether demand has risen so far that the normal rate has yet to follow. */
  boolean surging() {
    return surgedIn(second);
  }

  private boolean surgedIn(long at) {
    int normal = normalThen[slot(at)];
    return Math.max(arose[slot(at)], arose[slot(at - 1)])
        > Budget.PACE * normal + 3 * Math.sqrt(normal);
  }

  private double usualDelay(Call call, long age, long now) {
    if (call.purpose() == Call.Purpose.UNDO) {
      return 0;
    }
    UsualDelay usual = delays.computeIfAbsent(call.action(), unused -> new UsualDelay());
    long flowing = Math.clamp(now - usual.seenAt, 0, LATE_MILLIS);
    usual.millis = Math.min((double) age, usual.millis + DELAY_RISE * flowing);
    usual.seenAt = now;
    return usual.millis;
  }

  /**
   * This second's calls say nothing of the normal rate, since the service is not getting them. It
   * counts as normal, or as {@code served} if the service has been seen to take that many.
   */
  void distort(int served) {
    this.served = served;
    distorted = true;
  }

  /**
   * While there is a {@code backlog}, the rate stays above what it was only as long as demand does.
   */
  void advance(long now, boolean backlog) {
    long latest = Math.floorDiv(now, 1000);
    if (latest == second) {
      return;
    }
    // The loop did not run in any seconds between, so nothing is known of them either.
    for (second = Math.max(second, latest - SECONDS_KEPT); second < latest; second++) {
      if (distorted) {
        arose[slot(second)] = Math.max(normalRate, Math.min(served, arose[slot(second)]));
      }
      distort(0);
      normalThen[slot(second + 1)] = normalRate;
    }
    distorted = false;
    arose[slot(second)] = 0;
    int[] recent = new int[SECONDS_MEASURED];
    Arrays.setAll(recent, i -> arose[slot(second - 1 - i)]);
    Arrays.sort(recent);
    int median = recent[SECONDS_MEASURED / 2];
    normalRate =
        backlog ? Math.max(beforeBacklog, Math.min(median, arose[slot(second - 1)])) : median;
    beforeBacklog = backlog ? beforeBacklog : normalRate;
    normalThen[slot(second)] = normalRate;
  }

  private static int slot(long second) {
    return Math.floorMod(second, SECONDS_KEPT);
  }
}
