package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.AppendEntries;

/**
 * A replica's log as Raft sees it: the entries, the commit index, and how much is durable. Every
 * write goes through here, so that the cache, the disk and the in-sync set stay alike.
 */
final class RaftLog {
  final LogCache cache;
  final SyncGate gate;
  final InSyncSet inSync;
  private final ReplicaContext context;
  private long commitIndex;

  RaftLog(ReplicaContext context, LogReplay.Result start, InSyncSet inSync) {
    this.context = context;
    this.inSync = inSync;
    cache = new LogCache(start.applied());
    start.rest().forEach(entry -> cache.put(entry.index(), entry.term(), entry.payload()));
    commitIndex = start.applied().index();
    gate = new SyncGate(context);
    gate.wrote(last());
  }

  Position last() {
    return cache.last();
  }

  /** How far entries may be applied, or said to be committed. */
  long committed() {
    return context.lasting(commitIndex);
  }

  void commitTo(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /** Whether the log has the entry of a leader's log at {@code position}, or once had it. */
  boolean has(Position position) {
    return position.index() <= commitIndex || position.equals(cache.positionAt(position.index()));
  }

  void saveTerm(int term, int vote) {
    context.log.saveTerm(term, vote);
    gate.wrote(last());
  }

  /** Adds a leader's own entry. */
  void append(int term, byte[] payload) {
    put(last().index() + 1, term, payload, commitIndex);
  }

  /**
   * Takes the entries of a request whose previous entry this log {@link #has}, in place of any that
   * conflict. Returns how far the log is now known to match the leader's.
   */
  long accept(AppendEntries request) {
    for (Log.Entry entry : request.entries()) {
      if (!has(new Position(entry.term(), entry.index()))) {
        long committed = Math.max(commitIndex, request.committed());
        put(entry.index(), entry.term(), entry.payload(), committed);
      }
    }
    long match = request.previous().index() + request.entries().size();
    commitTo(Math.min(request.committed(), match));
    return Math.max(match, commitIndex);
  }

  /** Where a leader should go on after, when this log lacks its entry at {@code previous}. */
  long hint(Position previous) {
    return last().index() < previous.index() ? last().index() : commitIndex;
  }

  /** The commit index is written with each entry, so that a restart can apply that far alone. */
  private void put(long index, int term, byte[] payload, long committed) {
    context.log.append(
        cache.put(index, term, payload), Math.min(context.lasting(committed), index));
    inSync.logged(index, payload);
    gate.wrote(last());
  }
}
