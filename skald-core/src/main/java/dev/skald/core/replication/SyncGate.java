package dev.skald.core.replication;

import dev.skald.core.port.Position;
import java.util.ArrayDeque;

/**
 * Follows the log's syncs, and holds back messages until what they promise is durable. MicroRaft
 * expects its store to block instead, which a shared event loop can't do.
 */
final class SyncGate {
  /** While the disk is stuck, the oldest messages beyond this many are lost. */
  private static final int MAX_HELD = 64;

  private record Write(long mark, Position last, long at) {}

  private record Held(long mark, int peer, Message message) {}

  private final Seat seat;
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private Position synced = Position.NONE;

  SyncGate(Seat seat) {
    this.seat = seat;
  }

  /** Notes a write to the log, after which it ends at {@code last}. */
  void wrote(Position last) {
    writes.add(new Write(seat.log.written(), last, seat.now()));
  }

  /** Sends a message once everything written so far is durable. */
  void send(int peer, Message message) {
    long mark = seat.log.written();
    if (held.isEmpty() && mark <= seat.log.synced()) {
      seat.send(peer, message);
      return;
    }
    if (held.size() == MAX_HELD) {
      held.remove();
    }
    held.add(new Held(mark, peer, message));
  }

  /** Takes in the log's progress, and sends what was waiting for it. */
  void advance() {
    long mark = seat.log.synced();
    while (!writes.isEmpty() && writes.element().mark() <= mark) {
      synced = writes.remove().last();
    }
    while (!held.isEmpty() && held.element().mark() <= mark) {
      Held next = held.remove();
      seat.send(next.peer(), next.message());
    }
  }

  /** Where the durable log ends. */
  Position synced() {
    return synced;
  }

  /** How long the oldest write that is not yet durable has waited. */
  long waitedMillis() {
    return writes.isEmpty() ? 0 : seat.now() - writes.element().at();
  }
}
