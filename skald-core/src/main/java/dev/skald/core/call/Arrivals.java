package dev.skald.core.call;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Judges when calls have reached their service, which is when it counts them against its rate. Only
 * an answer proves that, but waiting for each would leave most of a slow service's rate unused. So
 * it waits for the answers of the actions that can be quick.
 */
final class Arrivals {
  /** A slow action's call has arrived after this long, which covers a handshake or a pause. */
  static final long WAY_MILLIS = 150;

  /** An action is quick for a while after an answer that took no longer than this. */
  private static final long QUICK_MILLIS = 300;

  private static final long QUICK_FOR_MILLIS = 30_000;

  /** A call that is this much older than one that has been answered hangs at the service. */
  private static final long OVERTAKEN_MILLIS = 1000;

  /** When each call that may not have arrived was launched, the oldest first. */
  private final Map<InFlightCall, Long> awaitingAnswer = new LinkedHashMap<>();

  private final Map<InFlightCall, Long> awaitingTime = new LinkedHashMap<>();

  /** An action that has yet to be answered is not here, and counts as quick. */
  private final Map<String, Long> quickUntil = new HashMap<>();

  private long latestAnsweredLaunch = Long.MIN_VALUE;

  void launched(InFlightCall flight, long now) {
    boolean quick = now < quickUntil.getOrDefault(flight.call().action(), Long.MAX_VALUE);
    (quick ? awaitingAnswer : awaitingTime).put(flight, now);
  }

  void answered(InFlightCall flight, long now) {
    latestAnsweredLaunch = Math.max(latestAnsweredLaunch, flight.launchedAt());
    boolean quick = now - flight.launchedAt() <= QUICK_MILLIS;
    quickUntil.merge(flight.call().action(), now + (quick ? QUICK_FOR_MILLIS : 0), Math::max);
  }

  /** Forgets a call, and says whether it was still taken to be on its way. */
  boolean remove(InFlightCall flight) {
    return awaitingAnswer.remove(flight) != null || awaitingTime.remove(flight) != null;
  }

  /** Forgets the calls that have arrived by now, and counts them. */
  int takeArrived(long now) {
    return take(awaitingTime, now - WAY_MILLIS, 0)
        + take(awaitingAnswer, latestAnsweredLaunch, OVERTAKEN_MILLIS);
  }

  private static int take(Map<InFlightCall, Long> calls, long time, long earlierBy) {
    int taken = 0;
    for (var each = calls.values().iterator();
        each.hasNext() && each.next() + earlierBy <= time; ) {
      each.remove();
      taken++;
    }
    return taken;
  }
}
