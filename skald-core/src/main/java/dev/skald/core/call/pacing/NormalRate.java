package dev.skald.core.call.pacing;

import java.util.Arrays;

/** One shard's new calls a second to one service, averaged over its last calm seconds. */
final class NormalRate {
  private static final int SECONDS = 8;

  /** Trouble that lasts longer than this has become normal. */
  private static final int MOST_SECONDS_SKIPPED = 120;

  /** The most that is taken off the rate for its error, which leaves any pace well above it. */
  private static final double MOST_ALLOWANCE = 0.08;

  /** An earlier leader's rate may rest on as few seconds as this. */
  private static final int SECONDS_INHERITED = 3;

  private static final int NONE = -1;

  private final int[] counts = new int[SECONDS];
  private int next;
  private int seconds;
  private int skipped;

  /** Trouble takes a while to show, so a second counts only if the next is calm too. */
  private int pending = NONE;

  private double rate;

  /** A backlog drains at a multiple of the rate, so the rate stays above this while one waits. */
  private double floor;

  NormalRate(int saved) {
    next = seconds = saved == 0 ? 0 : SECONDS_INHERITED;
    Arrays.fill(counts, 0, seconds, saved);
    rate = floor = saved;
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
    if (pending == 0 && calls == 0) {
      Arrays.fill(counts, 0); // The shard is idle.
      seconds = 0;
    } else if (pending > 0 || (pending == 0 && seconds > 0)) {
      counts[next] = pending;
      next = (next + 1) % SECONDS;
      seconds = Math.min(seconds + 1, SECONDS);
    }
    pending = calls;
    double mean = (double) Arrays.stream(counts).sum() / Math.max(1, seconds);
    floor = backlog ? floor : mean;
    rate = Math.max(floor, mean);
  }
}
