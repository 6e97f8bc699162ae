package dev.skald.core.call;

import dev.skald.core.context.Context;
import dev.skald.core.identity.CallKey;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Dates calls, and says how old their keys may be. An age runs from a time that had passed to one
 * that has not, so a wrong clock can only add to it. A call that begins while the clocks disagree
 * is timed as well, for as long as this leader lasts.
 */
final class KeyAges {
  /** More than a service's unsettled calls, unless they keep failing. The oldest are dropped. */
  private static final int MOST_TIMED = 4096;

  private static final long EXPIRED_RECHECK_MILLIS = 60_000;

  /** For a call that may only seem too old, because the clocks disagree. */
  private static final long DOUBTFUL_RECHECK_MILLIS = 1000;

  /** Each look rewrites the call's row, so beyond this many in that time they wait as if old. */
  private static final int MOST_DOUBTFUL = 2048;

  /** A first attempt must be able to leave, however short the life of keys. */
  private static final long FIRST_ATTEMPT_MILLIS = 1000;

  /** No repeat can overtake an attempt that is never repeated, but an operator's finding can. */
  private static final long ONLY_ATTEMPT_MILLIS = 5 * 60_000;

  private final Context context;

  /** The monotonic times of first attempts, by idempotency key. */
  private final SequencedMap<String, Long> timed = new LinkedHashMap<>();

  private long doubtfulSince;
  private int doubtful;

  KeyAges(Context context) {
    this.context = context;
    doubtfulSince = context.loop.millis();
  }

  /** The date to save for a call whose next attempt is about to be made. */
  long dateOfAttempt(Call call) {
    if (call.stats().inDoubt()) {
      return correct(call).stats().firstAt();
    }
    if (call.id().seenAt() != 0) {
      return call.id().seenAt(); // So if the key is old, this attempt is its last.
    }
    if (!context.time.clocksAgree()) {
      timed.put(call.idempotencyKey(), context.loop.millis());
      if (timed.size() > MOST_TIMED) {
        timed.pollFirstEntry();
      }
    }
    return Math.max(1, context.passed());
  }

  /** Moves a date that a slow clock gave, so that the next leader has the right one too. */
  Call correct(Call call) {
    long date = context.passed() - longestTimed(call);
    AttemptStats stats = call.stats();
    return stats.inDoubt() && date > stats.firstAt() ? call.with(stats.dated(date)) : call;
  }

  /** Whether the service might take a repeat of this call for a new one. */
  boolean mayBeForgotten(ServiceQueue service, Call call) {
    boolean old =
        (call.stats().inDoubt() && Math.max(0, most(call)) >= service.oldestKeyMillis)
            || hasOldRefusal(service, call);
    return mayHaveAnotherKey(call) || (old && !service.runsRead(call));
  }

  /** An operator may be doing it by hand, and counts on a refusal that its key keeps. */
  private boolean hasOldRefusal(ServiceQueue service, Call call) {
    return call.id().seenAt() != 0
        && !call.id().refusedPlainly()
        && !call.mayBeRefused()
        && call.stats().failures() > 0
        && context.time.latest() - call.id().seenAt() >= service.oldestKeyMillis;
  }

  /** Whether a cluster that was lost may have made this call under a key that is unknown. */
  boolean mayHaveAnotherKey(Call call) {
    return call.id().status() == CallKey.Status.MAY_HAVE_ANOTHER;
  }

  /** For how long from now an attempt at this call, as it was before that, may still leave. */
  long millisLeft(ServiceQueue service, Call call) {
    if (service.oldestKeyMillis == 0 || service.runsRead(call)) {
      return ONLY_ATTEMPT_MILLIS;
    }
    // Half of the margin is for the commit and the connection, and half for the way there.
    long left = Math.min(service.oldestKeyMillis, Long.MAX_VALUE / 4) / 18 * 19;
    return call.stats().inDoubt() ? left - most(call) : Math.max(left, FIRST_ATTEMPT_MILLIS);
  }

  /** When to look again at a call whose key {@link #mayBeForgotten}. */
  long recheckMillis(ServiceQueue service, Call call) {
    if (mayHaveAnotherKey(call)) {
      return EXPIRED_RECHECK_MILLIS;
    }
    long now = context.loop.millis();
    if (now - doubtfulSince >= DOUBTFUL_RECHECK_MILLIS) {
      doubtfulSince = now;
      doubtful = 0;
    }
    return least(call) < service.oldestKeyMillis && doubtful++ < MOST_DOUBTFUL
        ? DOUBTFUL_RECHECK_MILLIS
        : EXPIRED_RECHECK_MILLIS;
  }

  /** The most that can have passed since the first attempt. */
  private long most(Call call) {
    return Math.min(context.time.latest() - call.stats().firstAt(), longestTimed(call));
  }

  /** The least that {@link #most} could become once more clocks are heard. */
  long least(Call call) {
    long start = startOf(call);
    long byDate = context.passed() - call.stats().firstAt();
    return start == Long.MIN_VALUE ? byDate : Math.min(byDate, context.loop.millis() - start);
  }

  void end(Call call) {
    if (!timed.isEmpty()) {
      timed.remove(call.idempotencyKey());
    }
  }

  private long longestTimed(Call call) {
    return context.time.longestSince(startOf(call));
  }

  /** For a call that is not timed, a moment that no peer can vouch for. */
  private long startOf(Call call) {
    return timed.isEmpty()
        ? Long.MIN_VALUE
        : timed.getOrDefault(call.idempotencyKey(), Long.MIN_VALUE);
  }
}
