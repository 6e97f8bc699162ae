package dev.skald.core.call;

import dev.skald.core.context.Context;

/**
 * Keeps the waits that services and actions ask for, as with {@code Retry-After}. While nothing
 * shows which of two clocks is wrong, no date is right for the end of one: by the later clock, it
 * may be after the call's key has expired. So the row is due by the earlier, and leaders time the
 * wait as well, in case that clock leaps.
 */
final class AskedWaits {
  /** A call, and the due time of its row. */
  record Queued(Call call, long due) {}

  private final Context context;
  private final long openedAt;

  /** This leader's {@link AskedWait#timer}, or 0 until it times a wait. */
  private long timer;

  AskedWaits(Context context) {
    this.context = context;
    openedAt = context.loop.millis();
  }

  /** How to queue a call that must wait so long, and is not due before {@code earliest}. */
  Queued begin(Call call, long millis, long earliest) {
    long latestEnd = context.time.latest() + millis;
    if (context.time.certain()) {
      return new Queued(call, Math.max(earliest, latestEnd));
    }
    long due = Math.max(earliest, context.time.after(millis));

    timer = timer != 0 ? timer : context.loop.random().nextLong() | 1;
    return new Queued(
        call.waiting(new AskedWait(due, latestEnd, millis, timer, context.loop.millis())), due);
  }

  /** How much is left of the wait of a call whose row has fallen due. */
  long left(Call call, long due) {
    AskedWait wait = call.askedWait();
    if (wait == null || wait.due() != due) { // An operator's retry gives it another due time.
      return 0;
    }
    // All that is sure of another leader's wait is that it began before this one took over.
    long timed = context.loop.millis() - (wait.timer() == timer ? wait.began() : openedAt);
    long byDate = wait.latestEnd() - context.time.passedForCalls();
    return Math.max(0, Math.min(byDate, wait.millis() - timed));
  }
}
