package dev.skald.core.call;

import static java.util.Comparator.comparing;

import dev.skald.core.context.Context;
import dev.skald.core.pace.Deadlines;
import dev.skald.core.pace.Pacer;
import dev.skald.core.pace.ServicePace;
import dev.skald.core.state.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds how soon one shard's held-back steps must begin, tried or not, and tells the pace and the
 * admission of new sagas. See journal/backlogs-by-deadlines.md.
 */
final class WaitingSteps {
  /** A step is to begin so long before it must, for its commits and a slower answer. */
  private static final long SPARE_MILLIS = 1000;

  private static final CallQueue[] QUEUES = {
    CallQueue.RETRIES, CallQueue.HELD_STEPS, CallQueue.FAILING
  };

  private final Context context;
  private final ServiceQueue calls;
  private final ServiceAdmission admission;
  private final Pacer pacer;
  private final Function<CallLine, Window> windows;
  private List<CallLine> urgent = List.of();

  WaitingSteps(
      Context context,
      ServiceQueue calls,
      ServiceAdmission admission,
      Pacer pacer,
      Function<CallLine, Window> windows) {
    this.context = context;
    this.calls = calls;
    this.admission = admission;
    this.pacer = pacer;
    this.windows = windows;
  }

  /** The lines of steps that have fallen behind, the most urgent first. */
  List<CallLine> urgent() {
    return urgent;
  }

  /** {@code bounded} says whether the pace or a limit can keep them waiting. */
  void review(boolean bounded, ToLongFunction<Call> millisLeft, long now) {
    if (urgent.isEmpty() && !(bounded && calls.hasRowsToTry())) {
      return;
    }
    Deadlines ready = new Deadlines();
    Deadlines troubled = new Deadlines();
    Map<CallLine, Long> leastLeft = new LinkedHashMap<>();
    boolean retries = false;
    for (CallQueue queue : QUEUES) {
      for (CallLine line : calls.lines(queue)) {
        LineDeadlines.Head head = headOf(line, queue, millisLeft);
        if (head == null) {
          continue;
        }
        Window window = windows.apply(line);
        boolean sound = !window.troubled(now) && (queue.holdsOnlyUntried() || !window.ailing(now));
        long left = line.deadlines.addTo(sound ? ready : troubled, head, context.passed());
        if (left != Long.MAX_VALUE) {
          leastLeft.put(line, left);
          retries |= sound && !queue.holdsOnlyUntried();
        }
      }
    }
    urgent = leastLeft.keySet().stream().sorted(comparing(leastLeft::get)).toList();
    admission.setNeed(ready.neededRate(), retries);
    pacer.setDeadlines(ready, troubled);
  }

  /**
   * Null unless the line has fallen behind. A retry that is too late to save its saga joins the
   * undos, where it holds up no step that is still in time.
   */
  private LineDeadlines.@Nullable Head headOf(
      CallLine line, CallQueue queue, ToLongFunction<Call> millisLeft) {
    for (Key row; (row = calls.firstDue(line)) != null; ) {
      if (calls.waitedMillis(row) <= ServicePace.HOLD_UP_MILLIS || !admission.protects(line)) {
        return null;
      }
      Call call = calls.get(row);
      long due = calls.due(row);
      long left =
          call.purpose() == Call.Purpose.STEP ? millisLeft.applyAsLong(call) : Long.MAX_VALUE;
      if (left > 0
          || call.stats().mayBeDropped()
          || Outcomes.isListed(queue, call)
          || !context.hasRoom()) {
        return new LineDeadlines.Head(
            calls.size(line) - line.rows.takenCount(),
            due,
            left,
            (long) windows.apply(line).usualMillis() + SPARE_MILLIS);
      }
      calls.remove(row);
      calls.add(CallQueue.UNDOS, due, call);
    }
    return null;
  }
}
