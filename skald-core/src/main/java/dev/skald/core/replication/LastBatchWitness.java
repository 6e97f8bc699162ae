package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.model.wire.Bytes;
import java.util.List;
import java.util.OptionalLong;

/**
 * Knows by when the last batch in a replica's log had begun, whatever its leader's clocks said.
 * That is the moment at which a follower took it. See journal/suspended-leaders.md.
 */
final class LastBatchWitness {
  private final ReplicaContext context;
  private final RestartGuard guard;
  private final RaftLog log;

  // The last batch that came fresh from the leader which had made it, and the wall clock then.
  private Position taken = Position.NONE;
  private long takenAt;

  LastBatchWitness(ReplicaContext context, RestartGuard guard, RaftLog log) {
    this.context = context;
    this.guard = guard;
    this.log = log;
  }

  /** The log has taken an append, from a leader that had said {@code committedBefore} earlier. */
  void took(int leader, AppendEntries request, long committedBefore) {
    List<Log.Entry> entries = request.entries();
    int last = entries.size() - 1;
    while (last >= 0 && Exclusion.isIn(entries.get(last).payload())) {
      last--;
    }
    if (last >= 0 && entries.get(last).term() == request.term() && context.knowsTheTime(leader)) {
      long index = entries.get(last).index();
      if (index > Math.min(committedBefore, request.committed())
          && (taken.term() != request.term() || index > taken.index())) {
        taken = new Position(request.term(), index);
        takenAt = context.date();
      }
    }
  }

  /** The payload that opens a term after the entry at {@code index}. */
  byte[] openingAfter(long index) {
    LogCache cache = log.cache;
    long last = index;
    while (cache.holds(last) && Exclusion.isIn(cache.get(last).payload())) {
      last--;
    }
    boolean opensATerm =
        cache.holds(last) && cache.get(last).previousTerm() != cache.get(last).term();
    if (opensATerm || context.peers.isEmpty()) {
      return Bytes.EMPTY; // An earlier leader has given its verdict, or there is no other clock.
    }
    Position batch = new Position(cache.termAt(last), last);
    if (batch.equals(taken)) {
      return context.verdict(OptionalLong.of(takenAt));
    }
    boolean wasOnTwoDisks = batch.compareTo(log.recovered) <= 0 && guard.peerEndedWith(batch);
    return last <= log.committed() || wasOnTwoDisks
        ? Bytes.EMPTY
        : context.verdict(OptionalLong.empty());
  }
}
