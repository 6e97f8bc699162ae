package dev.skald.core.shard;

import java.util.function.LongSupplier;

/**
 * Bounds the time that one loop spends on starting new leaders between two ticks. Each reads its
 * store. Dozens at once could keep the loop from its heartbeats until all had lost their terms, and
 * then do the same to the next node.
 */
final class LeaderStarts {
  private static final long NANOS_A_TICK = 50_000_000;

  private final LongSupplier nanos;
  private long spent;

  LeaderStarts(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Runs {@code start}, or returns false if that must wait for a later tick. */
  boolean tryToRun(Runnable start) {
    if (spent >= NANOS_A_TICK) {
      return false;
    }
    long began = nanos.getAsLong();
    start.run();
    spent += nanos.getAsLong() - began;
    return true;
  }

  void tick() {
    spent = 0;
  }
}
