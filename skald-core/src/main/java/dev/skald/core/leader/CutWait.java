package dev.skald.core.leader;

import dev.skald.core.context.BatchContext;

/**
 * Keeps back all that follows a cut, until the cut's time has certainly come. Every other shard
 * would then cut before its next turn. A client could otherwise hear of a write that the cut lacks,
 * and then make one that it holds. The wait is for this shard's clocks, and for no other shard.
 */
final class CutWait {
  /** Two right clocks may be 20 ms apart, and a shard's ceiling may be rounded down by 10. */
  private static final long MARGIN_MILLIS = 30;

  /** Clocks that are further off than this cost clients' order, and not the shard's service. */
  private static final long LONGEST_MILLIS = 2000;

  /** The same for the archive's cuts, which come every second. */
  private static final long LONGEST_RECURRING_MILLIS = 250;

  private final BatchContext context;

  /** The time to wait for, or 0. */
  private long until;

  // By the monotonic clock.
  private long endsAt;
  private long wakesAt = Long.MIN_VALUE;

  CutWait(BatchContext context) {
    this.context = context;
  }

  void begin(long cut, boolean forBackup) {
    until = cut + MARGIN_MILLIS;
    endsAt = context.loop.millis() + (forBackup ? LONGEST_MILLIS : LONGEST_RECURRING_MILLIS);
  }

  /** Whether it goes on. If so, the loop has another round when it may have ended. */
  boolean lasts() {
    if (until == 0) {
      return false;
    }
    context.time.readClocks();
    long now = context.loop.millis();
    long left = Math.min(until - context.time.reached(), endsAt - now);
    if (left <= 0) {
      until = 0;
    } else if (wakesAt <= now || wakesAt > now + left) {
      wakesAt = now + left;
      context.loop.schedule(left, () -> {});
    }
    return left > 0;
  }
}
