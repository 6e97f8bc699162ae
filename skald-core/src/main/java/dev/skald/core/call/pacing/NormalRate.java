package dev.skald.core.call.pacing;

import java.util.Arrays;

/** One shard's new calls a second to one service, averaged over its last calm seconds. */
final class NormalRate {
  // It goes by this many seconds, or by as many more as it takes to find this many calls.
  private static final int SECONDS = 8;
  private static final int CALLS = 24;
  private static final int MOST_SECONDS = 600;

  /** Fewer calls than this say nothing of a quiet shard's rate. */
  private static final int LEAST_CALLS = 4;

  /** A quiet shard's rate reaches another if it is within this many standard errors of it. */
  private static final double DOUBT = 0.75;

  /** A shard is idle after two seconds or more with no call, in which it expected this many. */
  private static final int MISSED_WHEN_IDLE = 12;

  /** Trouble that lasts longer than this has become normal. */
  private static final int MOST_SECONDS_SKIPPED = 120;

  /** The most that is taken off the rate for its error, which leaves any pace well above it. */
  private static final double MOST_ALLOWANCE = 0.08;

  /** An earlier leader's rate may rest on this part of the usual seconds and calls. */
  private static final double INHERITED = 3.0 / SECONDS;

  private static final int NONE = -1;

  private final float[] counts = new float[MOST_SECONDS];
  private int next;
  private int known;
  private int skipped;

  // What the average rests on.
  private int seconds;
  private double sum;

  // The latest calm seconds with no call, and the average before them.
  private int empty;
  private double meanBeforeEmpty;

  /** Trouble takes a while to show, so a second counts only if the next is calm too. */
  private int pending = NONE;

  private double rate;

  /** A backlog drains at a multiple of the rate, so the rate stays above this while one waits. */
  private double floor;

  NormalRate(double saved) {
    if (saved > 0) {
      known = (int) Math.min(MOST_SECONDS, INHERITED * Math.max(SECONDS, CALLS / saved));
      next = known % MOST_SECONDS;
      Arrays.fill(counts, 0, known, (float) saved);
    }
    meanBeforeEmpty = average();
    rate = floor = saved;
  }

  /** Whether calls are so few that single ones matter. */
  boolean quiet() {
    return rate * SECONDS < CALLS;
  }

  /** Whether the rate is at least that. A quiet shard's is rough, so it may fall a little short. */
  boolean reaches(double perSecond) {
    return quiet()
        ? sum >= LEAST_CALLS && rate >= perSecond * (1 - DOUBT / Math.sqrt(sum))
        : rate >= perSecond;
  }

  double perSecond() {
    return rate;
  }

  /**
   * The rate, less this shard's part of three standard errors in the whole cluster's.
   *
   * @param share the shard's part of all hashes
   */
  double atLeast(double share) {
    double error = Math.sqrt(rate * share / Math.max(1, seconds));
    return rate - Math.min(3 * error, MOST_ALLOWANCE * rate);
  }

  /** Keeps the rate at least that high until the backlog has gone. */
  void raiseForBacklog(double perSecond) {
    rate = floor = Math.max(rate, perSecond);
  }

  void secondEnded(int calls, boolean calm, boolean backlog) {
    skipped = calm ? 0 : skipped + 1;
    if (!calm && skipped <= MOST_SECONDS_SKIPPED) {
      pending = NONE;
      return;
    }
    empty = calls == 0 ? empty + 1 : 0;
    if (pending == 0 && empty * meanBeforeEmpty >= MISSED_WHEN_IDLE) {
      known = 0;
    } else if (pending > 0 || (pending == 0 && known > 0)) {
      counts[next] = pending;
      next = (next + 1) % MOST_SECONDS;
      known = Math.min(known + 1, MOST_SECONDS);
    }
    pending = calls;
    double mean = average();
    meanBeforeEmpty = empty <= 1 ? mean : meanBeforeEmpty;
    floor = backlog ? floor : mean;
    rate = Math.max(floor, mean);
  }

  private double average() {
    sum = 0;
    for (seconds = 0; seconds < known && (seconds < SECONDS || sum < CALLS); seconds++) {
      sum += counts[Math.floorMod(next - 1 - seconds, MOST_SECONDS)];
    }
    // Only a part of the oldest second may be needed, so that a burst of long ago is not the rate.
    sum = seconds > SECONDS ? Math.min(sum, CALLS) : sum;
    return sum / Math.max(1, seconds);
  }
}
