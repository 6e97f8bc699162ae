package dev.skald.core.host;

import dev.skald.core.port.Loop;
import java.util.ArrayDeque;

/** A leader's entries that are on their way to a commit, and when another may join them. */
final class Pipeline {
  private static final int DEPTH = 2;
  private static final long GAP = 1_500_000;

  private final Loop loop;

  /** When each was proposed, oldest first. */
  private final ArrayDeque<Long> proposedAt = new ArrayDeque<>();

  private boolean alarmSet;

  Pipeline(Loop loop) {
    this.loop = loop;
  }

  boolean isEmpty() {
    return proposedAt.isEmpty();
  }

  /** Whether an entry may go now. If it may soon, the loop is woken then. */
  boolean hasRoom() {
    if (proposedAt.isEmpty()) {
      return true;
    }
    if (proposedAt.size() >= DEPTH) {
      return false;
    }
    long wait = proposedAt.getLast() + GAP - loop.nanos();
    if (wait > 0 && !alarmSet) {
      alarmSet = true;
      loop.schedule(Math.ceilDiv(wait, 1_000_000), () -> alarmSet = false);
    }
    return wait <= 0;
  }

  void proposed() {
    proposedAt.add(loop.nanos());
  }

  /** The oldest entry has committed. Returns the nanoseconds that it took. */
  long committed() {
    return loop.nanos() - proposedAt.remove();
  }

  void clear() {
    proposedAt.clear();
  }
}
