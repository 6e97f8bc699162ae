package dev.skald.core.time;

import java.util.ArrayDeque;

/**
 * A replica's time for expiry, which follows no leap of the wall clocks. For a retention after any
 * moment, it moves on from there no faster than the monotonic clock. So a key has its retention
 * even if all wall clocks leap together. A new process knows of no earlier leap.
 */
public final class SteadyTime {
  /** Leads that differ by less than this share an entry, whose keys are kept that much longer. */
  private static final long GRAIN_MILLIS = 1000;

  private static final int MOST = 32;

  /** Up to {@code until}, the time was at least so far ahead of the monotonic clock. */
  private record Lead(long millis, long until) {}

  /** Each is greater and later than the one before, so the first holds the time back most. */
  private final ArrayDeque<Lead> leads = new ArrayDeque<>();

  private long latest;

  /** Call it often, with a time that has passed and a reading of the monotonic clock. */
  public void note(long passed, long at) {
    latest = Math.max(latest, passed);
    long lead = latest - at;
    while (!leads.isEmpty()
        && (lead < leads.getLast().millis + GRAIN_MILLIS || leads.size() == MOST)) {
      lead = Math.min(lead, leads.removeLast().millis);
    }
    leads.add(new Lead(lead, at));
  }

  /** The time by which keys expire once the wall clocks have {@code passed} that one. */
  public long of(long passed, long at, long retention) {
    while (!leads.isEmpty() && at - leads.getFirst().until >= retention) {
      leads.removeFirst();
    }
    return leads.isEmpty() ? passed : Math.min(passed, at + leads.getFirst().millis);
  }
}
