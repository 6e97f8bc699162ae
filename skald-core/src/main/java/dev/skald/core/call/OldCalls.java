package dev.skald.core.call;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.context.Context;
import dev.skald.core.scheduler.Pace;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes background work of a service's backlog, as far as nobody is waiting for it. A call is cheap
 * to make, but its outcome is urgent work, and dear once its saga has spilled. So a backlog that
 * went as fast as its service allows would leave the loop no time for new work.
 *
 * <p>A line yields while its first call can wait. The calls in it that can't wait then pass the
 * rest, so no backlog grows and no saga is undone because the line yields. This leader's own calls
 * take turns with those that it has inherited, which may need minutes.
 */
final class OldCalls {
  /** A call that has been due for this long has no client waiting for it. */
  private static final long OLD_MILLIS = 5000;

  /** A saga with less time left than this, or than its call has waited, is near its deadline. */
  private static final long FAR_MILLIS = 60_000;

  private static final long REVIEW_MILLIS = 200;

  /** Reading so many calls and their deadlines costs about as much as making one. */
  private static final int READS_A_CALL = 16;

  private static final int MOST_PASSING = 4096;

  private static final CallQueue[] QUEUES = {
    CallQueue.RETRIES, CallQueue.HELD_STEPS, CallQueue.HELD_ACTIONS
  };

  private final Context context;
  private final ServiceQueue calls;
  private final Pace pace;
  private final long ledSince;
  private final Map<CallLine, Backlog> yielding = new HashMap<>();
  private ToLongFunction<Call> millisLeft = call -> 0;
  private long nextReview = Long.MIN_VALUE;

  OldCalls(Context context, ServiceQueue calls) {
    this.context = context;
    this.calls = calls;
    pace = context.env.load().oldCalls;
    ledSince = context.passed();
  }

  /** {@code millisLeft} is 0 for a step that an undo waits for. */
  void review(long now, ToLongFunction<Call> millisLeft) {
    if (now < nextReview) {
      return;
    }
    nextReview = now + REVIEW_MILLIS;
    this.millisLeft = millisLeft;
    for (CallQueue queue : QUEUES) {
      for (CallLine line : calls.lines(queue)) {
        Key first = calls.firstDue(line);
        if (first != null && patienceMillis(first) > 0) {
          yielding.computeIfAbsent(line, Backlog::new);
        } else {
          yielding.remove(line);
        }
      }
    }
  }

  /** For how much longer that call can wait. */
  private long patienceMillis(Key row) {
    long waited = context.passed() - calls.due(row);
    if (waited < OLD_MILLIS) {
      return 0;
    }
    Call call = calls.get(row);
    if (call.purpose() == Call.Purpose.UNDO) {
      return 0;
    }
    long left = call.purpose() == Call.Purpose.STEP ? millisLeft.applyAsLong(call) : Long.MAX_VALUE;
    return Math.min(left - FAR_MILLIS, (left - waited) / 2);
  }

  boolean anyMayGo(CallLine line, long now) {
    Backlog backlog = yielding.get(line);
    return backlog == null || !backlog.passing.isEmpty() || pace.waitMillis(now) == 0;
  }

  /** Gives a turn to {@code first}, to a call that passes it, or to none. */
  @Nullable Key choose(CallLine line, Key first, BooleanSupplier pressed, long now) {
    Backlog backlog = yielding.get(line);
    return backlog == null ? first : backlog.choose(first, pressed, now);
  }

  void joined(Key row) {
    Backlog backlog = yielding.get(calls.lineOf(row));
    if (backlog != null) {
      backlog.letPass(row);
    }
  }

  /** A line that yields. It is searched a page for each call that it makes. */
  private final class Backlog {
    final ArrayDeque<Key> passing = new ArrayDeque<>();
    private final CallLine line;
    private Key unread;

    /** When a call that the search has left behind may be unable to wait. */
    private long searchAgainAt = Long.MAX_VALUE;

    private boolean lastPassed;

    // The next few of this leader's own calls, and where the rest begin.
    private final ArrayDeque<Key> own = new ArrayDeque<>();
    private Key moreOwn;
    private boolean ownTurn;

    Backlog(CallLine line) {
      this.line = line;
      unread = Key.of(line.rows.key(0));
      moreOwn = Key.of(line.rows.key(ledSince));
    }

    @Nullable Key choose(Key first, BooleanSupplier pressed, long now) {
      boolean firstMayGo = pace.waitMillis(now) == 0 || pressed.getAsBoolean();
      // The two kinds take turns, in case the service has no room for both.
      Key passer = firstMayGo && lastPassed ? null : nextPasser();
      if (passer == null && !firstMayGo) {
        return null;
      }
      lastPassed = passer != null;
      if (passer == null) {
        pace.book(1, now);
        ownTurn = !ownTurn && calls.due(first) < ledSince;
        passer = ownTurn ? nextOwn() : null;
      }
      search();
      return requireNonNullElse(passer, first);
    }

    private @Nullable Key nextOwn() {
      Key old = Key.of(line.rows.key(context.passed() - OLD_MILLIS));
      if (own.isEmpty() && moreOwn.compareTo(old) < 0) {
        KeyPage page = context.rows.pageOnce(moreOwn, old, READS_A_CALL);
        own.addAll(page.keys());
        moreOwn = requireNonNullElse(page.next(), old);
      }
      for (Key row; (row = own.poll()) != null; ) {
        if (!calls.isTaken(row) && context.rows.get(row, Call::read) != null) {
          return row;
        }
      }
      return null;
    }

    void letPass(Key row) {
      passing.add(row);
      if (passing.size() > MOST_PASSING) {
        passing.remove();
        searchAgainAt = Long.MIN_VALUE;
      }
    }

    private @Nullable Key nextPasser() {
      for (int reads = 0; reads < READS_A_CALL && !passing.isEmpty(); reads++) {
        Key row = passing.remove();
        if (context.rows.get(row, Call::read) != null && cannotWait(row)) {
          return row;
        }
      }
      return null;
    }

    private void search() {
      if (passing.size() >= READS_A_CALL) {
        return;
      }
      Key present = Key.of(line.rows.key(context.time.passedForCalls()));
      KeyPage page = context.rows.pageOnce(unread, present, READS_A_CALL);
      page.keys().stream().filter(this::cannotWait).forEach(passing::add);
      unread = requireNonNullElse(page.next(), present);
      if (page.next() == null && context.passed() >= searchAgainAt) {
        unread = Key.of(line.rows.key(0));
        searchAgainAt = Long.MAX_VALUE;
      }
    }

    private boolean cannotWait(Key row) {
      if (calls.isTaken(row)) {
        return false;
      }
      long patience = patienceMillis(row);
      if (patience > 0) {
        // Its saga may be cancelled meanwhile.
        searchAgainAt = Math.min(searchAgainAt, context.passed() + Math.min(patience, FAR_MILLIS));
      }
      return patience <= 0;
    }
  }
}
