package dev.skald.core.call;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds new attempts back while a leader that is about to make way waits for those in flight. Their
 * answers would otherwise be lost, which leaves each call in doubt.
 */
final class WindDown {
  /** It ends once it has not been asked for in this time, as when the change is called off. */
  private static final long LAPSE_MILLIS = 1500;

  /** Other calls go on while an attempt is awaited that takes longer than this. */
  private static final long SLOW_MILLIS = 1000;

  /** Those whose new attempts would be slow too. One late answer does not make a service so. */
  private final Set<String> slowServices = new HashSet<>();

  private boolean awaitsSlowAttempt;
  private long since;
  private long lapsesAt = Long.MIN_VALUE;

  /** Begins or continues it. Returns whether nothing is in flight, or the wait is used up. */
  boolean isOver(List<InFlightCall> flights, long now, long mostMillis) {
    if (now >= lapsesAt) {
      since = now;
      slowServices.clear();
    }
    lapsesAt = now + LAPSE_MILLIS;
    boolean anySlow = false;
    for (InFlightCall flight : flights) {
      boolean late = now - flight.markedAt > SLOW_MILLIS;
      if (late && 2 * flight.window.usualMillis() > SLOW_MILLIS) {
        slowServices.add(flight.throttle.service());
      }
      anySlow |= late || slowServices.contains(flight.throttle.service());
    }
    long left = since + mostMillis - now;
    awaitsSlowAttempt = anySlow && left > SLOW_MILLIS;
    return flights.isEmpty() || left <= 0;
  }

  boolean holds(String service, long now) {
    return now < lapsesAt && (!awaitsSlowAttempt || slowServices.contains(service));
  }
}
