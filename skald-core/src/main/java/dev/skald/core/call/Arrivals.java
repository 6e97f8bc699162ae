package dev.skald.core.call;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Judges when calls have reached their service, which is when it counts them against its rate. Only
 * an answer proves that, but waiting for each would leave most of a slow service's rate unused. So
 * it waits for the answers of the actions that are usually quick. It does not wait for undos, which
 * would keep the rate from new calls if they hung.
 */
final class Arrivals {
  /** A slow action's call has arrived after this long, which covers a handshake or a pause. */
  static final long WAY_MILLIS = 150;

  /** An action is quick if waiting for its answers takes no longer than this on average. */
  private static final long QUICK_MILLIS = 300;

  /** A quick action's call that has no answer after this long is taken to hang at the service. */
  private static final long LONGEST_WAIT_MILLIS = 1000;

  /** About how many of an action's latest calls make up its average. */
  private static final int AVERAGED_CALLS = 64;

  private static final class AverageWait {
    int calls;
    double millis;
  }

  /** When each call that may not have arrived was launched, the oldest first. */
  private final Map<InFlightCall, Long> awaitingAnswer = new LinkedHashMap<>();

  private final Map<InFlightCall, Long> awaitingTime = new LinkedHashMap<>();

  private final Map<String, AverageWait> waits = new HashMap<>();

  void launched(InFlightCall flight, long now) {
    boolean quick = !isUndo(flight) && waitOf(flight).millis <= QUICK_MILLIS;
    (quick ? awaitingAnswer : awaitingTime).put(flight, now);
  }

  void answered(InFlightCall flight, long now) {
    if (!isUndo(flight)) {
      AverageWait wait = waitOf(flight);
      wait.calls = Math.min(wait.calls + 1, AVERAGED_CALLS);
      long millis = Math.min(now - flight.launchedAt(), LONGEST_WAIT_MILLIS);
      wait.millis += (millis - wait.millis) / wait.calls;
    }
  }

  private AverageWait waitOf(InFlightCall flight) {
    return waits.computeIfAbsent(flight.call().action(), unused -> new AverageWait());
  }

  private static boolean isUndo(InFlightCall flight) {
    return flight.call().purpose() == Call.Purpose.UNDO;
  }

  /** Forgets a call, and says whether it was still taken to be on its way. */
  boolean remove(InFlightCall flight) {
    return awaitingAnswer.remove(flight) != null || awaitingTime.remove(flight) != null;
  }

  /** Forgets the calls that have arrived by now, and counts them. */
  int takeArrived(long now) {
    return take(awaitingTime, now - WAY_MILLIS) + take(awaitingAnswer, now - LONGEST_WAIT_MILLIS);
  }

  private static int take(Map<InFlightCall, Long> calls, long launchedBy) {
    int taken = 0;
    for (var each = calls.values().iterator(); each.hasNext() && each.next() <= launchedBy; ) {
      each.remove();
      taken++;
    }
    return taken;
  }
}
