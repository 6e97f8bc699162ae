package dev.skald.tidewell.provider;

/** Counts calls, and limits their rate. Times are milliseconds since {@link #startMillis}. */
final class Traffic {
  /** The limiter lets a burst of this many seconds' worth through. */
  private static final double BURST_SECONDS = 0.1;

  record Counts(
      long calls,
      long badCalls,
      long throttled,
      long earlyRetries,
      long pending,
      int[] callsPerSecond,
      int[] peakPerSecond,
      int[] failedRetriesPerSecond) {}

  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();
  private final Seconds arrivals = new Seconds();
  private final Seconds failedRetries = new Seconds();
  private long calls;
  private long badCalls;
  private long throttled;
  private long earlyRetries;
  private long pending;
  private double permits = Double.MAX_VALUE;
  private long refilledAt;

  long startMillis() {
    return startMillis;
  }

  long now() {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  synchronized void arrived() {
    arrivals.add(now());
    calls++;
    pending++;
  }

  synchronized void finished(int status) {
    pending--;
    if (status == 400 || status == 404 || status == 422) {
      badCalls++;
    }
  }

  synchronized void retryFailed() {
    failedRetries.add(now());
  }

  synchronized void cameEarly() {
    earlyRetries++;
  }

  synchronized boolean admit(double maxPerSecond) {
    long now = now();
    double earned = (now - refilledAt) * maxPerSecond / 1000;
    permits = Math.min(permits + earned, Math.max(1, maxPerSecond * BURST_SECONDS));
    refilledAt = now;
    if (permits < 1) {
      throttled++;
      return false;
    }
    permits--;
    return true;
  }

  synchronized Counts counts() {
    long now = now();
    return new Counts(
        calls,
        badCalls,
        throttled,
        earlyRetries,
        pending,
        arrivals.counts(now),
        arrivals.peaks(now),
        failedRetries.counts(now));
  }
}
