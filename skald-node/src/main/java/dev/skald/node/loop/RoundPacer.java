package dev.skald.node.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces a loop's rounds in proportion to how busy its thread is, as a network card spaces its
 * interrupts. Each round polls, writes to every peer and wakes other loops, and requests that
 * gather in between share that cost. A loop with little to do never waits.
 */
final class RoundPacer {

  static final RoundPacer NONE = new RoundPacer(0, 0);

  /** The system can't sleep for less than about this. */
  private static final long LEAST_SLEEP_NANOS = 100_000;

  private static final long SAMPLE_NANOS = 20_000_000;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final double leastBusy;
  private final long longestNanos;
  private long spacingNanos;
  private long beganAt;
  private long sampledAt;
  private long sampledCpu;

  RoundPacer(double leastBusy, long longestNanos) {
    this.leastBusy = leastBusy;
    this.longestNanos = longestNanos;
  }

  /** Returns when the next round may begin, which is at once if the last had {@code workLeft}. */
  void awaitRound(boolean workLeft) {
    if (longestNanos == 0) {
      return;
    }
    long now = System.nanoTime();
    if (now - sampledAt >= SAMPLE_NANOS) {
      long cpu = threads.getCurrentThreadCpuTime();
      double busy = Math.clamp((cpu - sampledCpu) / (double) (now - sampledAt), 0, 1);
      spacingNanos = (long) (Math.max(0, busy - leastBusy) / (1 - leastBusy) * longestNanos);
      sampledAt = now;
      sampledCpu = cpu;
    }
    long wait = beganAt + spacingNanos - now;
    if (!workLeft && wait > LEAST_SLEEP_NANOS) {
      LockSupport.parkNanos(wait);
      now = System.nanoTime();
    }
    beganAt = now;
  }
}
