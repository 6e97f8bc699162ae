package dev.skald.core.state;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Timers that are due but wait for a slow receiver, in order, so that those behind them in their
 * {@link DueQueue} need not. Their rows stay where they are, for the next leader to find.
 */
public final class SetAside {
  private final DueQueue queue;
  private final int capacity;
  private final ArrayDeque<Key> timers = new ArrayDeque<>();

  public SetAside(DueQueue queue, int capacity) {
    this.queue = queue;
    this.capacity = capacity;
  }

  public void add(Key key) {
    queue.take(key);
    timers.add(key);
  }

  public boolean isEmpty() {
    return timers.isEmpty();
  }

  public boolean isFull() {
    return timers.size() >= capacity;
  }

  /** Gives the oldest back to its queue. Returns its key, or null if its row has been removed. */
  public @Nullable Key release() {
    Key oldest = timers.remove();
    if (!queue.isTaken(oldest)) {
      return null;
    }
    queue.giveBack(oldest);
    return oldest;
  }
}
