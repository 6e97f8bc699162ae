package dev.skald.core.call;

import dev.skald.core.context.Context;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps the waits that services and actions ask for, as with {@code Retry-After}. While nothing
 * shows which of two clocks is wrong, no date is right for the end of one: by the later clock, it
 * may be after the call's key has expired. So the row is due by the earlier, and this leader times
 * the wait as well, in case that clock leaps.
 */
final class AskedWaits {
  /** The oldest are dropped, and end by the earlier clock. */
  private static final int MOST_TIMED = 4096;

  /** The row's due time, and when the wait is over by the later clock and by the monotonic one. */
  private record Wait(long due, long latestEnd, long monotonicEnd) {}

  private final Context context;

  /** By idempotency key. */
  private final SequencedMap<String, Wait> timed = new LinkedHashMap<>();

  AskedWaits(Context context) {
    this.context = context;
  }

  /** When a call that must wait so long is due, which is not before {@code earliest}. */
  long begin(Call call, long millis, long earliest) {
    long latestEnd = context.time.latest() + millis;
    if (context.time.certain()) {
      return Math.max(earliest, latestEnd);
    }
    long due = Math.max(earliest, context.time.after(millis));
    timed.putLast(call.idempotencyKey(), new Wait(due, latestEnd, context.loop.millis() + millis));
    if (timed.size() > MOST_TIMED) {
      timed.pollFirstEntry();
    }
    return due;
  }

  /** Ends the timing of a call whose row has fallen due, and says how much of its wait is left. */
  long end(Call call, long due) {
    Wait wait = timed.isEmpty() ? null : timed.remove(call.idempotencyKey());
    if (wait == null || wait.due != due) { // An operator's retry gives it another due time.
      return 0;
    }
    long byDate = wait.latestEnd - context.time.passedForCalls();
    return Math.max(0, Math.min(byDate, wait.monotonicEnd - context.loop.millis()));
  }
}
