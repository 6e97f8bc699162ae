package dev.skald.core.call;

import static java.util.Comparator.comparingLong;

import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import java.util.PriorityQueue;

/**
 * The untried steps that this leader has passed over as too near their deadlines. A deadline can
 * move, so each goes back to its queue unless its saga has dropped it by then.
 */
final class LateSteps {
  /** How long after its deadline a step is still expected to be dropped. */
  private static final long DROP_MILLIS = 250;

  private record Step(long deadline, DueQueue queue, Key row) {}

  private final PriorityQueue<Step> steps = new PriorityQueue<>(comparingLong(Step::deadline));

  /** The row must have been taken. */
  void passOver(DueQueue queue, Key row, long deadline) {
    steps.add(new Step(deadline, queue, row));
  }

  void giveBack(long passed) {
    while (!steps.isEmpty() && steps.element().deadline <= passed - DROP_MILLIS) {
      Step step = steps.remove();
      step.queue.giveBack(step.row);
    }
  }
}
