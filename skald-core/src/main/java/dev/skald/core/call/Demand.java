package dev.skald.core.call;

import java.util.Arrays;

/** Counts one shard's new calls to one service, and works out their normal rate. */
final class Demand {
  /** The median of five seconds ignores a gap of two seconds, and the rush after it. */
  private static final int SECONDS_MEASURED = 5;

  /** While the rate is steady, it is averaged over this many seconds. */
  private static final int SECONDS_AVERAGED = 12;

  /** The most that is taken off the normal rate for its error, which leaves any pace above it. */
  private static final double MOST_ALLOWANCE = 0.08;

  /** Demand is uneven if its lasting average is this many times its usual second. */
  private static final double UNEVEN = 1.2;

  // Batches count towards the lasting average if one of these spans always holds one.
  private static final int SHORTEST_SPAN_SECONDS = 6;
  private static final int LONGEST_SPAN_SECONDS = 12;

  // It remembers a minute, twice the default deadline, in steps that are finer than any hold-up.
  private static final int SLOT_MILLIS = 100;
  private static final int SLOTS_A_SECOND = 1000 / SLOT_MILLIS;
  private static final int SLOTS = 60 * SLOTS_A_SECOND;

  // The count and the normal rate at the start of each slot, in rings.
  private final double[] countAt = new double[SLOTS];
  private final double[] rateAt = new double[SLOTS];

  private long slot;
  private long count;
  private double rate;
  private double rateBeforeBacklog;
  private double unevenRate;
  private long secondsAveraged = SECONDS_MEASURED - 1;

  /** Begins as if calls had come at that rate until {@code gapBegan}, and none since. */
  Demand(double rate, long gapBegan, long now) {
    this.rate = rateBeforeBacklog = rate;
    slot = Math.floorDiv(now, SLOT_MILLIS);
    Arrays.fill(rateAt, rate);
    for (long past = slot; past > slot - SLOTS; past--) {
      countAt[index(past)] = -rate * Math.max(0, gapBegan - past * SLOT_MILLIS) / 1000;
    }
  }

  /** Calls a second. */
  double normalRate() {
    return rate;
  }

  /** The normal rate, or the lasting average if calls come in batches that most seconds lack. */
  double averageRate() {
    return Math.max(rate, unevenRate);
  }

  /**
   * The average rate, less this shard's part of two standard errors in the whole cluster's.
   *
   * @param share the shard's part of all hashes
   */
  double safeRate(double share) {
    double average = averageRate();
    return average
        - Math.min(2 * Math.sqrt(average * share / secondsAveraged), MOST_ALLOWANCE * average);
  }

  void count(long now) {
    advance(now);
    count++;
  }

  double countSince(long time, long now) {
    return count - countAt[index(slotOf(time, now))];
  }

  /** How many fewer calls have come since that time than the normal rate of then would give. */
  double missingSince(long time, long now) {
    long then = slotOf(time, now);
    return rateAt[index(then)] * (now - then * SLOT_MILLIS) / 1000 - countSince(time, now);
  }

  /** The calls that have been missing since that time were held up, so demand has not fallen. */
  void recall(long time, long now) {
    double then = rateAt[index(slotOf(time, now))];
    rate = Math.max(rate, then);
    rateBeforeBacklog = Math.max(rateBeforeBacklog, then);
  }

  /** The calls of a whole second. The latest is 1 second {@code ago}. */
  double inSecond(int ago, long now) {
    advance(now);
    long end = (Math.floorDiv(now, 1000) - ago + 1) * SLOTS_A_SECOND;
    return countAt[index(end)] - countAt[index(end - SLOTS_A_SECOND)];
  }

  /**
   * Updates the normal rate, once a second. A {@code backlog} is paced by it, so it then does not
   * fall below what it was, and stays above that only for as long as demand does.
   */
  void measure(long now, boolean backlog) {
    double[] recent = new double[SECONDS_MEASURED];
    Arrays.setAll(recent, i -> inSecond(i + 1, now));
    double latest = recent[0];
    Arrays.sort(recent);
    double median = recent[SECONDS_MEASURED / 2];
    if (median == 0 || !isChance(median, rate, 2)) {
      double[] alike = Arrays.stream(recent).filter(each -> isChance(each, median, 3)).toArray();
      rate = Arrays.stream(alike).average().orElseThrow();
      secondsAveraged = alike.length;
    } else if (isChance(latest, rate, 3)) {
      secondsAveraged = Math.min(secondsAveraged + 1, SECONDS_AVERAGED);
      rate += (latest - rate) / secondsAveraged;
    }
    if (backlog) {
      rate = Math.max(rateBeforeBacklog, isChance(latest, rate, 3) ? rate : Math.min(rate, latest));
    } else {
      rateBeforeBacklog = rate;
    }
    double lasting = 0;
    for (int seconds = SHORTEST_SPAN_SECONDS; seconds <= LONGEST_SPAN_SECONDS; seconds++) {
      lasting = Math.max(lasting, lastingRate(seconds, now));
    }
    unevenRate = lasting > UNEVEN * rate ? lasting : 0;
  }

  /** The lowest average of the last three spans of time. A single burst can't raise them all. */
  private double lastingRate(int spanSeconds, long now) {
    double lowest = Double.MAX_VALUE;
    for (int span = 0; span < 3; span++) {
      double calls = 0;
      for (int second = 1; second <= spanSeconds; second++) {
        calls += inSecond(span * spanSeconds + second, now);
      }
      lowest = Math.min(lowest, calls / spanSeconds);
    }
    return lowest;
  }

  /**
   * Whether a second's count is within so many standard deviations of a rate of random arrivals.
   */
  private static boolean isChance(double calls, double rate, int deviations) {
    return Math.abs(calls - rate) <= deviations * Math.sqrt(rate);
  }

  private long slotOf(long time, long now) {
    advance(now);
    return Math.clamp(Math.floorDiv(time, SLOT_MILLIS), slot - SLOTS + 1, slot);
  }

  private void advance(long now) {
    long latest = Math.floorDiv(now, SLOT_MILLIS);
    for (slot = Math.max(slot, latest - SLOTS); slot < latest; slot++) {
      countAt[index(slot + 1)] = (double) count;
      rateAt[index(slot + 1)] = rate;
    }
  }

  private static int index(long slot) {
    return Math.floorMod(slot, SLOTS);
  }
}
