package dev.skald.core.call;

/**
 * One shard's budget for held-back calls to one service: late calls, retries and clean-ups. They
 * get what new calls leave of {@link #PACE} times the normal rate. New calls are counted but never
 * wait, except in a slow start, when clients that were kept waiting can't be told from new ones.
 */
final class Budget {
  /**
   * The promise is one and a half. The rest allows for errors in the normal rate, and for bursts.
   */
  static final double PACE = 1.35;

  /** The seconds of calls that may go at once. */
  private static final double BURST_SECONDS = 0.06;

  /** The seconds of calls that new ones may take in advance, which held-back ones then repay. */
  private static final double DEBT_SECONDS = 0.4;

  /** Under this many calls a second, from the shard or the cluster, there is no rate to go by. */
  private static final double LEAST_FOR_A_SHARD = 3;

  private static final double LEAST_FOR_THE_CLUSTER = 30;

  private final double leastRate;
  private final boolean limited;
  private final Bucket bucket;
  private final LastSecond lastSecond;
  private double pace;
  private boolean applies;

  /**
   * @param share the shard's part of all hashes
   * @param limited whether the service has a declared limit, which takes the place of a budget
   */
  Budget(double share, boolean limited, long now) {
    this.limited = limited;
    leastRate = Math.max(LEAST_FOR_A_SHARD, share * LEAST_FOR_THE_CLUSTER);
    bucket = new Bucket(now, 0);
    lastSecond = new LastSecond(now);
  }

  void advance(long now, int normalRate) {
    applies = !limited && normalRate >= leastRate;
    pace = PACE * Math.max(normalRate, leastRate);
    bucket.fill(now, pace, 1 + BURST_SECONDS * pace);
    lastSecond.advance(now);
  }

  boolean applies() {
    return applies;
  }

  /** Calls a second, of all kinds together. */
  double pace() {
    return pace;
  }

  /** How many new calls may begin now, in a slow start. */
  int roomForNew() {
    return room(0);
  }

  /** How many held-back calls may begin now. They leave half the burst for new calls. */
  int roomForHeld() {
    return room(BURST_SECONDS * pace / 2);
  }

  private int room(double reserve) {
    // Tokens are taken at the mark, but calls leave at its commit, which may bunch them.
    double inThisSecond = (1 + BURST_SECONDS / 2) * pace - lastSecond.count();
    return applies
        ? (int) Math.max(0, Math.min(bucket.tokens(), inThisSecond) - reserve)
        : Integer.MAX_VALUE;
  }

  void began() {
    bucket.take(DEBT_SECONDS * pace);
    lastSecond.allowed(1);
  }

  /** Calls that an overdue commit lets out all at once take the next moments' tokens too. */
  void launched(long now, boolean commitWasOverdue) {
    if (commitWasOverdue) {
      bucket.take(DEBT_SECONDS * pace);
    }
    lastSecond.made(now, 1);
  }
}
