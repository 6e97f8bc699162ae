package dev.skald.core.routing;

import java.util.ArrayDeque;
import java.util.Queue;

/** Lets one batch ask only a few shards at a time for answers that must be held at any size. */
final class FanOutLimiter {
  static final int PLACES = 3;

  /** One group's claim. A group that waits for a leader leaves its place, and queues again. */
  final class Ticket {
    private final RequestGroup group;
    private boolean placed;
    private long reserved;

    private Ticket(RequestGroup group) {
      this.group = group;
    }

    /**
     * Runs {@code send} once there is a place and room for the answers, which are then this
     * ticket's until it leaves. Runs {@code refuse} instead if the loop has no room.
     */
    void await(Runnable send, Runnable refuse) {
      waiting.add(
          () -> {
            placed = true;
            if (held.expectsShortAnswers(group.requests) && !held.full()) {
              send.run();
            } else {
              held.reservations.await(new Claim(send, refuse));
            }
          });
      fill();
    }

    void leave() {
      if (placed) {
        long bytes = reserved;
        placed = false;
        reserved = 0;
        free++;
        fill();
        held.reservations.release(bytes);
      }
    }

    private final class Claim implements Reservations.Claim {
      private final Runnable send;
      private final Runnable refuse;

      Claim(Runnable send, Runnable refuse) {
        this.send = send;
        this.refuse = refuse;
      }

      @Override
      public long submittedAt() {
        return group.submittedAt;
      }

      @Override
      public long expectedBytes() {
        return held.expectedBytes(group.requests);
      }

      @Override
      public void granted(long bytes) {
        reserved = bytes;
        (held.full() ? refuse : send).run();
      }

      @Override
      public void refused() {
        refuse.run();
      }
    }
  }

  private final HeldAnswers held;
  private final Queue<Runnable> waiting = new ArrayDeque<>(0);
  private int free = PLACES;

  /** A group may be refused, and so leave, as it is sent. That must not deepen the stack. */
  private boolean filling;

  FanOutLimiter(HeldAnswers held) {
    this.held = held;
  }

  Ticket newTicket(RequestGroup group) {
    return new Ticket(group);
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
