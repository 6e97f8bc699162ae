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

  /** The other services go on while one is awaited whose attempts take longer than this. */
  private static final long SLOW_MILLIS = 1000;

  private final Set<String> slowServices = new HashSet<>();
  private boolean awaitsSlowService;
  private long since;
  private long lapsesAt = Long.MIN_VALUE;

  /** Begins or continues it. Returns whether nothing is in flight, or the wait is used up. */
  boolean isOver(List<InFlightCall> flights, long now, long mostMillis) {
    if (now >= lapsesAt) {
      since = now;
      slowServices.clear();
    }
    lapsesAt = now + LAPSE_MILLIS;
    for (InFlightCall flight : flights) {
      if (now - flight.markedAt > SLOW_MILLIS) {
        slowServices.add(flight.throttle.service());
      }
    }
    long left = since + mostMillis - now;
    awaitsSlowService =
        left > SLOW_MILLIS
            && flights.stream()
                .anyMatch(flight -> slowServices.contains(flight.throttle.service()));
    return flights.isEmpty() || left <= 0;
  }

  boolean holds(String service, long now) {
    return now < lapsesAt && (!awaitsSlowService || slowServices.contains(service));
  }
}
