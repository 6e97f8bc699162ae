package dev.skald.core.call;

import dev.skald.core.context.Context;
import dev.skald.core.scheduler.Pace;
import dev.skald.core.state.Key;
import java.util.HashSet;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Makes background work of a service's backlog, as far as nobody is waiting for it. A call is cheap
 * to make, but its outcome is urgent work, and dear once its saga has spilled. So a backlog that
 * went as fast as its service allows would leave the loop no time for new work.
 */
final class OldCalls {
  /** A call that has been due for this long has no client waiting for it. */
  private static final long OLD_MILLIS = 5000;

  /** A saga with less time left than this, or than its call has waited, is near its deadline. */
  private static final long FAR_MILLIS = 60_000;

  private static final long REVIEW_MILLIS = 200;

  private static final CallQueue[] QUEUES = {
    CallQueue.RETRIES, CallQueue.HELD_STEPS, CallQueue.HELD_ACTIONS
  };

  private final Context context;
  private final ServiceQueue calls;
  private final Pace pace;
  private final Set<CallLine> yielding = new HashSet<>();
  private long nextReview = Long.MIN_VALUE;

  OldCalls(Context context, ServiceQueue calls) {
    this.context = context;
    this.calls = calls;
    pace = context.env.load().oldCalls;
  }

  /** Judges each line by its first call, since it costs a read to learn a deadline. */
  void review(long now, ToLongFunction<Call> millisLeft) {
    if (now < nextReview) {
      return;
    }
    nextReview = now + REVIEW_MILLIS;
    yielding.clear();
    for (CallQueue queue : QUEUES) {
      for (CallLine line : calls.lines(queue)) {
        Key row = calls.firstDue(line);
        long waited = row == null ? 0 : context.passed() - calls.due(row);
        if (row != null && waited >= OLD_MILLIS && canWait(calls.get(row), waited, millisLeft)) {
          yielding.add(line);
        }
      }
    }
  }

  private static boolean canWait(Call call, long waited, ToLongFunction<Call> millisLeft) {
    return call.purpose() != Call.Purpose.UNDO
        && (call.purpose() != Call.Purpose.STEP
            || millisLeft.applyAsLong(call) > Math.max(FAR_MILLIS, waited));
  }

  boolean mayGo(CallLine line, long now) {
    return !yielding.contains(line) || pace.waitMillis(now) == 0;
  }

  void went(CallLine line, long now) {
    if (yielding.contains(line)) {
      pace.book(1, now);
    }
  }

  /** A call that joins a line earns it a turn, so that no backlog grows because it yields. */
  void joined(CallLine line) {
    if (yielding.contains(line)) {
      pace.grant(1);
    }
  }
}
