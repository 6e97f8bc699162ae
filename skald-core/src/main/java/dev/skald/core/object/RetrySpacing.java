package dev.skald.core.object;

import dev.skald.model.catalog.CodeName;
import java.util.HashMap;
import java.util.Map;

/**
 * Spreads out the due times of one handler's unproductive turns: retries after a failure, and the
 * turns of a cycle that keeps growing. However many there are, they then take a small part of the
 * loop, and never fall due in a mass that other work would queue behind.
 */
final class RetrySpacing {
  private static final long GAP_MILLIS = 1;

  /** For each handler, the time by which all that has been given a time could have been run. */
  private final Map<CodeName, Long> bookedUntil = new HashMap<>();

  /** A time for one more turn of that handler, which is {@code wanted} unless many are waiting. */
  long next(CodeName code, long now, long wanted) {
    long booked = Math.max(now, bookedUntil.getOrDefault(code, now)) + GAP_MILLIS;
    bookedUntil.put(code, booked);
    return Math.max(wanted, booked);
  }

  boolean hasBookings(CodeName code, long now) {
    return bookedUntil.getOrDefault(code, now) > now;
  }
}
