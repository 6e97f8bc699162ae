package dev.skald.core.state;

import dev.skald.model.catalog.Address;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Timers that are due but wait for a slow receiver, in order, so that those behind them in their
 * {@link DueQueue} need not. Their rows stay where they are, for the next leader to find.
 */
public final class SetAside {
  private record Timer(Key key, Address owner) {}

  private final DueQueue queue;
  private final int capacity;
  private final ArrayDeque<Timer> timers = new ArrayDeque<>();
  private final Map<Address, Integer> counts = new HashMap<>();

  public SetAside(DueQueue queue, int capacity) {
    this.queue = queue;
    this.capacity = capacity;
  }

  public void add(Key key, Address owner) {
    queue.take(key);
    timers.add(new Timer(key, owner));
    counts.merge(owner, 1, Integer::sum);
  }

  public boolean hasAnyOf(Address owner) {
    return !counts.isEmpty() && counts.containsKey(owner);
  }

  public boolean isEmpty() {
    return timers.isEmpty();
  }

  public boolean isFull() {
    return timers.size() >= capacity;
  }

  /** There must be one. */
  public Key oldest() {
    return timers.element().key;
  }

  /** Gives the oldest back to its queue. Returns its key, or null if its row has been removed. */
  public @Nullable Key release() {
    Timer oldest = timers.remove();
    counts.computeIfPresent(oldest.owner, (owner, count) -> count == 1 ? null : count - 1);
    if (!queue.isTaken(oldest.key)) {
      return null;
    }
    queue.giveBack(oldest.key);
    return oldest.key;
  }
}
