package dev.skald.core.saga;

import dev.skald.core.channel.StepKey;
import java.util.HashSet;
import java.util.Set;

/**
 * Says how many of a step's children may be at work at once. A shard's wide steps share one window,
 * so many of them crowd other work little more than one does. A new leader learns of each at its
 * next report. See journal/child-sagas.md.
 */
final class ChildWindow {
  private static final int PLACES = 256;
  private static final int LEAST_SHARE = 4;

  /** No more are counted than can make a share smaller. */
  private final Set<StepKey> wideSteps = new HashSet<>();

  /** Counts a step with that many children in, until it {@link #leave}s, and gives its share. */
  int join(StepKey step, int children) {
    if (children > LEAST_SHARE && wideSteps.size() < PLACES / LEAST_SHARE) {
      wideSteps.add(step);
    }
    return PLACES / Math.max(1, wideSteps.size());
  }

  /** None of the step's children is at work. */
  void leave(StepKey step) {
    wideSteps.remove(step);
  }
}
