package dev.skald.core.routing;

import java.util.ArrayDeque;
import java.util.Queue;

/** Lets one batch ask only a few shards at a time for answers that must be held at any size. */
final class Pacer {
  private static final int PLACES = 3;

  /** One group's claim. A group that waits for a leader leaves its place, and queues again. */
  final class Ticket {
    private boolean placed;

    /** Runs {@code send} once there is a place, which is then this ticket's until it leaves. */
    void await(Runnable send) {
      waiting.add(
          () -> {
            placed = true;
            send.run();
          });
      fill();
    }

    void leave() {
      if (placed) {
        placed = false;
        free++;
        fill();
      }
    }
  }

  private final Queue<Runnable> waiting = new ArrayDeque<>(0);
  private int free = PLACES;

  /** A group may be refused, and so leave, as it is sent. That must not deepen the stack. */
  private boolean filling;

  Ticket newTicket() {
    return new Ticket();
  }

  private void fill() {
    if (filling) {
      return;
    }
    filling = true;
    while (free > 0 && !waiting.isEmpty()) {
      free--;
      waiting.remove().run();
    }
    filling = false;
  }
}
