package dev.skald.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Line}'s failed calls and those held behind them, in the order in which to repeat them.
 *
 * <p>A new call is held too, unless the caller has been told of the oldest that it has yet to
 * repeat. To wait until it knows of them all would fail for ever a caller that passes a new call as
 * each one ends.
 */
final class Holdback {
  private final Deque<Call> toRepeat = new ArrayDeque<>(0);

  /** {@code behind} are the unsettled calls after the failed one, in their order. */
  void failed(Call call, List<Call> behind) {
    toRepeat.removeIf(Call::reported);
    for (Call later : behind.reversed()) {
      if (!later.held) {
        later.held = true;
        toRepeat.addFirst(later);
      }
    }
    toRepeat.addFirst(call);
  }

  void added(Call call) {
    Call oldest = oldest();
    if (wouldHold(call)) {
      call.held = true;
      toRepeat.addLast(call);
    } else if (oldest != null && oldest.idempotencyKey.equals(call.idempotencyKey)) {
      toRepeat.removeFirst();
    } else if (isReported()) {
      toRepeat.clear();
    }
  }

  /** Whether a new call would pass one of which the caller has yet to be told. */
  boolean wouldHold(Call call) {
    Call oldest = oldest();
    return oldest != null
        && !oldest.idempotencyKey.equals(call.idempotencyKey)
        && !oldest.reported();
  }

  private @Nullable Call oldest() {
    while (!toRepeat.isEmpty() && toRepeat.getFirst().hasVerdict()) {
      toRepeat.removeFirst(); // It was on its way when it was held.
    }
    return toRepeat.peekFirst();
  }

  boolean isReported() {
    return toRepeat.isEmpty() || toRepeat.reversed().stream().allMatch(Call::reported);
  }
}
