package dev.skald.core.call;

import dev.skald.core.context.Context;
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

  private final Context context;

  /** The monotonic times of first attempts, by idempotency key. */
  private final SequencedMap<String, Long> timed = new LinkedHashMap<>();

  KeyAges(Context context) {
    this.context = context;
  }

  /** Dates a call that is about to be made for the first time. */
  Call begin(Call call) {
    if (!context.clocksAgree()) {
      timed.put(call.idempotencyKey(), context.loop.millis());
      if (timed.size() > MOST_TIMED) {
        timed.pollFirstEntry();
      }
    }
    return call.with(Math.max(1, context.passed()), 0);
  }

  /** Moves a date that a slow clock gave, so that the next leader has the right one too. */
  Call correct(Call call) {
    long date = context.passed() - longestTimed(call);
    return date > call.firstAt() ? call.with(date, call.failures()) : call;
  }

  /** The most that can have passed since the first attempt. */
  long most(Call call) {
    return Math.min(context.latest() - call.firstAt(), longestTimed(call));
  }

  /** The least that {@link #most} could become once more clocks are heard. */
  long least(Call call) {
    long start = startOf(call);
    long byDate = context.passed() - call.firstAt();
    return start == Long.MIN_VALUE ? byDate : Math.min(byDate, context.loop.millis() - start);
  }

  void end(Call call) {
    if (!timed.isEmpty()) {
      timed.remove(call.idempotencyKey());
    }
  }

  private long longestTimed(Call call) {
    return context.longestSince(startOf(call));
  }

  /** For a call that is not timed, a moment that no peer can vouch for. */
  private long startOf(Call call) {
    return timed.isEmpty()
        ? Long.MIN_VALUE
        : timed.getOrDefault(call.idempotencyKey(), Long.MIN_VALUE);
  }
}
