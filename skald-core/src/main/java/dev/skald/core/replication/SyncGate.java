package dev.skald.core.replication;

import dev.skald.core.port.Position;
import java.util.ArrayDeque;

/**
 * Follows the log's syncs, and holds back messages until what they promise is durable. Raft is
 * usually written to block on the disk instead, which a shared event loop can't do.
 */
final class SyncGate {
  /** While the disk is stuck, the oldest messages beyond this many are lost. */
  private static final int MAX_HELD = 64;

  private record Write(long mark, Position last, long at) {}

  private record Held(long mark, int peer, RaftMessage message) {}

  private final ReplicaContext context;
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private final ArrayDeque<Held> held = new ArrayDeque<>();
  private Position synced = Position.NONE;

  /** The first entry that an unsynced write replaces, if any, and the last such write. */
  private long replacedFrom = Long.MAX_VALUE;

  private long replacedMark;

  SyncGate(ReplicaContext context) {
    this.context = context;
  }

  /** Notes a write to the log, after which it ends at {@code last}. */
  void wrote(Position last) {
    writes.add(new Write(context.log.written(), last, context.now()));
  }

  /** Notes that the last write replaced the entries from {@code index} on. */
  void replaced(long index) {
    replacedFrom = Math.min(replacedFrom, index);
    replacedMark = context.log.written();
  }

  /** Sends a message once everything written so far is durable. */
  void send(int peer, RaftMessage message) {
    long mark = context.log.written();
    if (held.isEmpty() && mark <= context.log.synced()) {
      context.send(peer, message);
      return;
    }
    if (held.size() == MAX_HELD) {
      held.remove();
    }
    held.add(new Held(mark, peer, message));
  }

  /** Takes in the log's progress, and sends what was waiting for it. */
  void advance() {
    long mark = context.log.synced();
    while (!writes.isEmpty() && writes.element().mark() <= mark) {
      synced = writes.remove().last();
    }
    if (replacedMark <= mark) {
      replacedFrom = Long.MAX_VALUE;
    }
    while (!held.isEmpty() && held.element().mark() <= mark) {
      Held next = held.remove();
      context.send(next.peer(), next.message());
    }
  }

  /** Where the durable log ends. */
  Position synced() {
    return synced;
  }

  /** How far the present entries are durable. The durable log may go on with replaced ones. */
  long durableIndex() {
    return Math.min(synced.index(), replacedFrom - 1);
  }

  /** How long the oldest write that is not yet durable has waited. */
  long waitedMillis() {
    return writes.isEmpty() ? 0 : context.now() - writes.element().at();
  }
}
