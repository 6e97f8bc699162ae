package dev.skald.core.saga;

import dev.skald.core.channel.StepKey;
import dev.skald.core.scheduler.Load;
import java.util.HashSet;
import java.util.Set;

/**
 * Says how many of a step's children may be at work at once. A shard's wide steps share one window,
 * so many of them crowd other work little more than one does. A new leader learns of each at its
 * next report.
 *
 * <p>A step that has time to spare gets a narrower window while its host has no room. More children
 * would then only lengthen the queues, on which others' starts are refused. See
 * journal/child-sagas.md.
 */
final class ChildWindow {
  private static final int PLACES = 256;
  private static final int LEAST_SHARE = 4;

  /** The narrow window's floor, however the host is loaded. */
  private static final int FEWEST_PLACES = 16;

  /** It halves in about the time that a host's load takes to show a change. */
  private static final double KEPT_EACH_TICK = 0.97;

  /** No more are counted than can make a share smaller. */
  private final Set<StepKey> wideSteps = new HashSet<>();

  private double narrowPlaces = PLACES;

  /** Counts a step with that many children in, until it {@link #leave}s, and gives its share. */
  int join(StepKey step, int children, boolean hasTimeToSpare) {
    if (children <= LEAST_SHARE) {
      return LEAST_SHARE;
    }
    if (wideSteps.size() < PLACES / LEAST_SHARE) {
      wideSteps.add(step);
    }
    return Math.max(1, (hasTimeToSpare ? (int) narrowPlaces : PLACES) / wideSteps.size());
  }

  /** None of the step's children is at work. */
  void leave(StepKey step) {
    wideSteps.remove(step);
  }

  void tick(Load load) {
    double next = load.hasRoom() ? narrowPlaces + 1 : KEPT_EACH_TICK * narrowPlaces;
    narrowPlaces = Math.clamp(next, FEWEST_PLACES, PLACES);
  }
}
