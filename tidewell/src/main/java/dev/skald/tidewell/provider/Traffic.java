package dev.skald.tidewell.provider;

import java.util.Arrays;

/** Counts calls, and limits their rate. Times are milliseconds since {@link #startMillis}. */
final class Traffic {
  /** The limiter lets a burst of this many seconds' worth through. */
  private static final double BURST_SECONDS = 0.1;

  record Counts(long calls, long badCalls, long earlyRetries, long pending, int[] callsPerSecond) {}

  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();
  private int[] callsPerSecond = new int[64];
  private long calls;
  private long badCalls;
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
    int second = currentSecond();
    callsPerSecond[second]++;
    calls++;
    pending++;
  }

  synchronized void finished(int status) {
    pending--;
    if (status == 400 || status == 404 || status == 422) {
      badCalls++;
    }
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
      return false;
    }
    permits--;
    return true;
  }

  synchronized Counts counts() {
    int seconds = currentSecond() + 1;
    return new Counts(
        calls, badCalls, earlyRetries, pending, Arrays.copyOf(callsPerSecond, seconds));
  }

  private int currentSecond() {
    int second = (int) (now() / 1000);
    if (second >= callsPerSecond.length) {
      callsPerSecond = Arrays.copyOf(callsPerSecond, second * 2);
    }
    return second;
  }
}
