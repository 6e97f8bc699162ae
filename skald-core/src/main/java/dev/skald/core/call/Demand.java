package dev.skald.core.call;

import java.util.Arrays;

/**
 * Measures one shard's demand for one service. A call is counted in the second in which its cause
 * arose, such as its saga's start, and not when it arrives. So a stall on the way, and the rush
 * after it, leave the measure unchanged.
 */
final class Demand {
  /** The normal rate is the median of this many seconds. */
  private static final int SECONDS_MEASURED = 5;

  /** How far back {@link #recall} can look. */
  private static final int SECONDS_KEPT = 64;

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

  /** Counts a call whose cause arose {@code age} ago. */
  void count(long age, long now) {
    arose[slotOf(age, now)]++;
  }

  /** The seconds in which held-up calls were missing must not pass for a fall in demand. */
  void recall(long age, long now) {
    int then = normalThen[slotOf(age, now)];
    normalRate = Math.max(normalRate, then);
    beforeBacklog = Math.max(beforeBacklog, then);
  }

  private int slotOf(long age, long now) {
    return slot(second - Math.clamp(second - Math.floorDiv(now - age, 1000), 0, SECONDS_KEPT - 1));
  }

  /** Whether demand has risen so far that the normal rate has yet to follow. */
  boolean surging() {
    return Math.max(arose[slot(second)], arose[slot(second - 1)])
        > Budget.PACE * normalRate + 3 * Math.sqrt(normalRate);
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
