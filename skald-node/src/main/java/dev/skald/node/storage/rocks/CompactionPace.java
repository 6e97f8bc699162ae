package dev.skald.node.storage.rocks;

import org.rocksdb.RateLimiter;

/**
 * Keeps a node's compactions no faster than they need to be. Left alone they run flat out for half
 * a minute at a time, and that slows the loops and the log.
 */
public final class CompactionPace implements AutoCloseable {
  /** The sorted runs at which a store starts to compact. */
  static final int TRIGGER = 32;

  private static final long GENTLEST = (2L << 20) * Runtime.getRuntime().availableProcessors();
  private static final double RUNS_TO_DOUBLE = 4;
  private static final int MOST_DOUBLINGS = 8;
  private static final long REFILL_MICROS = 10_000;
  private static final long PERIOD_NANOS = 10_000_000_000L;

  final RateLimiter limiter = new RateLimiter(GENTLEST, REFILL_MICROS);

  // The most runs that any store has had, in this period and the last.
  private int mostRuns;
  private int mostRunsBefore;
  private long periodStart;
  private long extra;

  CompactionPace(long nanos) {
    periodStart = nanos;
  }

  /** Takes a store's number of sorted runs after a checkpoint. */
  public synchronized void report(int runs, long nanos) {
    if (nanos - periodStart > PERIOD_NANOS) {
      periodStart = nanos;
      mostRunsBefore = mostRuns;
      mostRuns = 0;
    }
    mostRuns = Math.max(mostRuns, runs);
    apply();
  }

  /** Adds this much to the pace, for work that has a deadline. */
  public synchronized void setExtra(long bytesPerSecond) {
    extra = bytesPerSecond;
    apply();
  }

  private void apply() {
    double doublings = (Math.max(mostRuns, mostRunsBefore) - TRIGGER) / RUNS_TO_DOUBLE;
    double needed = GENTLEST * Math.pow(2, Math.clamp(doublings, 0, MOST_DOUBLINGS));
    limiter.setBytesPerSecond((long) needed + extra);
  }

  @Override
  public void close() {
    limiter.close();
  }
}
