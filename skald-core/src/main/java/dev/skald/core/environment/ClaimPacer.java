package dev.skald.core.environment;

import dev.skald.core.scheduler.Load;

/**
 * Lets a node take shards as fast as it proves that it can carry them: one at a time, and the more
 * slowly the less room it has. Any thread may use it.
 */
public final class ClaimPacer {
  /** Its replicas must have been level for this long. */
  private static final long LEVEL_MILLIS = 2000;

  /** Even an idle node shows for this long what its last shard costs it. */
  private static final long LEAST_PROOF_MILLIS = 200;

  // What is added to that for a loop that is always busy, and for one whose work always waits.
  private static final long BUSY_PROOF_MILLIS = 3000;
  private static final long QUEUEING_PROOF_MILLIS = 5000;

  /** How long it claims nothing after a setback. That doubles with each that follows. */
  private static final long FIRST_REST_MILLIS = 2000;

  private static final int MOST_DOUBLINGS = 5;

  /** Setbacks are forgotten once it has had none for this long. */
  private static final long MEMORY_MILLIS = 600_000;

  /** So soon after its start, a setback may be due to cold code, which passes. */
  private static final long YOUTH_MILLIS = 120_000;

  private static final long MEMORY_OF_YOUTH_MILLIS = 30_000;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private long startedAt = Long.MAX_VALUE;
  private long provingSince = LONG_AGO;
  private long setbackAt = LONG_AGO;
  private int setbacks;
  private boolean slow;

  /** The node is taking a shard over. */
  public synchronized void restartProof(long now) {
    provingSince = Math.max(provingSince, now);
  }

  /** One of the node's replicas is new, or is catching up. */
  public void behind(long now) {
    restartProof(now + LEVEL_MILLIS);
  }

  /**
   * Takes the node's turn at claiming, if that is due.
   *
   * @param led how many shards the node leads. The more they are, the less one more adds.
   */
  public synchronized boolean mayClaim(Load load, int led, long now) {
    double proof = BUSY_PROOF_MILLIS * load.busy() + QUEUEING_PROOF_MILLIS * load.queueing();
    long rest = FIRST_REST_MILLIS << Math.clamp(setbacks - 1, 0, MOST_DOUBLINGS);
    if (now - provingSince < LEAST_PROOF_MILLIS + proof / Math.max(1, led)
        || now - setbackAt < rest) {
      return false;
    }
    provingSince = now;
    return true;
  }

  /** The node gives up work that it can't carry, unless it has just done so. Says which. */
  public synchronized boolean setbackUnlessWithin(long millis, long now) {
    if (now - setbackAt < millis) {
      return false;
    }
    setbacks = now - setbackAt < MEMORY_MILLIS ? setbacks + 1 : 1;
    setbackAt = now;
    return true;
  }

  /** Call it at each tick. Being found slow is one setback, for as long as that lasts. */
  public synchronized void setSlow(boolean slowNow, long now) {
    startedAt = Math.min(startedAt, now);
    if (slowNow && !slow) {
      setbackUnlessWithin(
          FIRST_REST_MILLIS, now); // It may have given up a shard for the same cause.
    }
    slow = slowNow;
    setbackAt = slow ? now : setbackAt;
  }

  public synchronized boolean slow() {
    return slow;
  }

  public synchronized long millisSinceSetback(long now) {
    return now - setbackAt;
  }

  /** Whether it keeps having setbacks, so that its shards are better off where they are. */
  public synchronized boolean unreliable(long now) {
    long memory = setbackAt - YOUTH_MILLIS < startedAt ? MEMORY_OF_YOUTH_MILLIS : MEMORY_MILLIS;
    return setbacks > 1 && now - setbackAt < memory;
  }
}
