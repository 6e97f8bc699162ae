package dev.skald.node.loop;

import java.util.concurrent.locks.LockSupport;

/**
 * Spaces a loop's rounds in proportion to how busy its thread is, as a network card spaces its
 * interrupts. Each round polls, writes to every peer and wakes other loops, and requests that
 * gather in between share that cost. A loop with little to do never waits.
 *
 * <p>It is for loops without shards. A saga waits for some thirty rounds of a shard's loop, so
 * there only the commits are spaced.
 */
final class RoundPacer {
  /** The spacing of a loop that is always busy. */
  private static final long LONGEST_NANOS = 1_200_000;

  /** The system can't sleep for less than about this. */
  private static final long LEAST_SLEEP_NANOS = 100_000;

  private final CpuShare cpu = CpuShare.ofThread();
  private long beganAt = System.nanoTime();
  private volatile double busy;

  /** The share of its time that the thread has lately been running. Any thread may ask. */
  double busy() {
    return busy;
  }

  /** Returns when the next round may begin. */
  void awaitRound() {
    long now = System.nanoTime();
    busy = cpu.busy();
    long wait = beganAt + (long) (busy * LONGEST_NANOS) - now;
    if (wait > LEAST_SLEEP_NANOS) {
      LockSupport.parkNanos(wait);
      now = System.nanoTime();
    }
    beganAt = now;
  }
}
