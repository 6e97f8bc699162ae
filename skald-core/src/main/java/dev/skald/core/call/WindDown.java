package dev.skald.core.call;

import java.util.List;

/**
 * Holds new attempts back while a leader that is about to make way waits for those in flight. Their
 * answers would otherwise be lost, which leaves each call in doubt. A service is held only once the
 * wait may end before an attempt of its quickest action would, since a longer hold undoes sagas.
 */
final class WindDown {
  /** It ends once it has not been asked for in this time, as when the change is called off. */
  private static final long LAPSE_MILLIS = 1500;

  /** An attempt is allowed twice its action's usual time, and at least this. */
  private static final long LEAST_ALLOWED_MILLIS = 1000;

  /**
   * A slow node holds every service for this long. It makes attempts long and late itself, so the
   * end of its wait would never come in sight.
   */
  private static final long HURRY_MILLIS = 4000;

  private boolean hurries;
  private long expectedWait;
  private long since;
  private long lapsesAt = Long.MIN_VALUE;

  /**
   * Begins or continues it. Returns whether nothing is in flight, here or {@code elsewhere}, or the
   * wait is used up.
   */
  boolean isOver(
      List<InFlightCall> flights, boolean elsewhere, boolean slowNode, long now, long mostMillis) {
    if (now >= lapsesAt) {
      since = now;
    }
    lapsesAt = now + LAPSE_MILLIS;
    hurries = slowNode && now - since < HURRY_MILLIS;
    long left = since + mostMillis - now;
    long longest = elsewhere ? left : 0;
    for (InFlightCall flight : flights) {
      long remaining = flight.markedAt + allowed(flight.window.usualMillis()) - now;
      longest = Math.max(longest, remaining < 0 ? left : remaining); // A late one may take it all.
    }
    expectedWait = Math.min(longest, left);
    return (flights.isEmpty() && !elsewhere) || left <= 0;
  }

  boolean holds(Throttle service, long now) {
    return now < lapsesAt && (hurries || expectedWait <= allowed(service.quickestMillis()));
  }

  private static long allowed(double usualMillis) {
    return Math.max(LEAST_ALLOWED_MILLIS, (long) (2 * usualMillis));
  }
}
