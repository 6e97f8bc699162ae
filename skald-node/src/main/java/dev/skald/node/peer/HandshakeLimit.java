package dev.skald.node.peer;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Lets one loop's TLS handshakes begin a few at a time. Each takes milliseconds of the loop. When a
 * large cluster's load begins, or its directory moves, hundreds at once would keep the loop from
 * its shards until their followers elected other leaders.
 */
final class HandshakeLimit {
  static final int MOST_AT_ONCE = 8;

  /** One that takes longer is waiting for its peer, and must not hold up the others. */
  private static final int TICKS_COUNTED = 2;

  /** A handshake that has yet to begin. */
  interface Waiter {
    /** Returns false if it is no longer wanted. */
    boolean begin();
  }

  private final Queue<Waiter> waiting = new ArrayDeque<>();
  private final Map<Waiter, Long> begunAt = new HashMap<>();
  private long ticks;

  void offer(Waiter waiter) {
    waiting.add(waiter);
    beginWhatFits();
  }

  /** The handshake has succeeded or failed. */
  void ended(Waiter waiter) {
    if (begunAt.remove(waiter) != null) {
      beginWhatFits();
    }
  }

  void tick() {
    ticks++;
    begunAt.values().removeIf(at -> ticks - at >= TICKS_COUNTED);
    beginWhatFits();
  }

  private void beginWhatFits() {
    while (begunAt.size() < MOST_AT_ONCE && !waiting.isEmpty()) {
      Waiter next = waiting.remove();
      begunAt.put(next, ticks);
      if (!next.begin()) {
        begunAt.remove(next);
      }
    }
  }
}
