package dev.skald.node.storage.rocks;

import java.util.function.DoubleSupplier;
import org.rocksdb.RateLimiter;

/**
 * Keeps a node's compactions no faster than they need to be. Its stores fill together, so they all
 * come to need compaction at once, and left alone would slow the loops and the log for half a
 * minute. A busy node compacts as fast as checkpoints add rows, which spreads that work until the
 * next is due. Only spare time, or a backlog that would soon stop checkpoints, makes it go faster.
 * See journal/holding-the-rate.md.
 */
public final class CompactionPace implements AutoCloseable {
  /** The sorted runs at which a store starts to compact. */
  static final int TRIGGER = 32;

  /** If all stores start together, and take turns at that pace, the last gets to this many. */
  static final int LATE = 2 * TRIGGER;

  /** At this many the pace is in effect unlimited, and checkpoints wait. */
  static final int MOST_RUNS = LATE + 16;

  private static final long GENTLEST = (2L << 20) * Runtime.getRuntime().availableProcessors();
  private static final double RUNS_TO_DOUBLE_WHEN_IDLE = 4;
  private static final double RUNS_TO_DOUBLE_WHEN_LATE = 2;
  private static final int MOST_DOUBLINGS = 8;
  private static final long REFILL_MICROS = 10_000;
  private static final long PERIOD_NANOS = 10_000_000_000L;

  /** What checkpoints have reported since {@code start}. */
  private static final class Period {
    final long start;
    int mostRuns;
    long addedBytes;

    Period(long start) {
      this.start = start;
    }
  }

  final RateLimiter limiter = new RateLimiter(GENTLEST, REFILL_MICROS);

  private DoubleSupplier spare = () -> 1;
  private Period last;
  private Period present;
  private long needed = GENTLEST;
  private long extra;

  CompactionPace(long nanos) {
    last = new Period(nanos - PERIOD_NANOS);
    present = new Period(nanos);
  }

  /** {@code spare} gives the share of the node's time that background work may take. */
  public synchronized void yieldTo(DoubleSupplier spare) {
    this.spare = spare;
  }

  /** Takes a store's sorted runs after a checkpoint, and the bytes that this added to them. */
  public synchronized void report(int runs, long addedBytes, long nanos) {
    if (nanos - present.start > PERIOD_NANOS) {
      last = present;
      present = new Period(nanos);
    }
    present.mostRuns = Math.max(present.mostRuns, runs);
    present.addedBytes += addedBytes;

    long inflow = (long) (1e9 * (last.addedBytes + present.addedBytes) / (nanos - last.start));
    int mostRuns = Math.max(last.mostRuns, present.mostRuns);
    double doublings =
        spare.getAsDouble() * Math.max(0, mostRuns - TRIGGER) / RUNS_TO_DOUBLE_WHEN_IDLE
            + Math.max(0, mostRuns - LATE) / RUNS_TO_DOUBLE_WHEN_LATE;
    needed = (long) (Math.pow(2, Math.min(doublings, MOST_DOUBLINGS)) * Math.max(GENTLEST, inflow));
    limiter.setBytesPerSecond(needed + extra);
  }

  /** Adds this much to the pace, for work that has a deadline. */
  public synchronized void setExtra(long bytesPerSecond) {
    extra = bytesPerSecond;
    limiter.setBytesPerSecond(needed + extra);
  }

  @Override
  public void close() {
    limiter.close();
  }
}
