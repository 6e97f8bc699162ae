package dev.skald.core.replication;

import static dev.skald.core.replication.Invariant.COMMITS_STAND;
import static dev.skald.core.replication.Invariant.COMMIT_IN_LOG;
import static dev.skald.core.replication.Invariant.LOG_ORDER;
import static dev.skald.core.replication.Invariant.ONE_VOTE;
import static dev.skald.core.replication.Invariant.TERMS_GROW;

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

  /** Where the log ended when it was read from the disk. */
  final Position recovered;

  private final ReplicaContext context;
  private long commitIndex;
  private long applied;

  /** Of the committed entries. The others go only if more come, so they must keep none out. */
  private long unappliedBytes;

  RaftLog(ReplicaContext context, LogReplay.Result start, InSyncSet inSync) {
    this.context = context;
    this.inSync = inSync;
    cache = new LogCache(start.applied());
    start.rest().forEach(entry -> cache.put(entry.index(), entry.term(), entry.payload()));
    recovered = cache.last();
    commitIndex = start.applied().index();
    applied = commitIndex;
    context.unappliedMemory.hold(0);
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
    COMMIT_IN_LOG.check(index <= last().index(), "%d is past its end at %d", index, last().index());
    while (commitIndex < index) {
      unappliedBytes += cache.get(++commitIndex).payload().length;
    }
    context.unappliedMemory.hold(unappliedBytes);
  }

  long applied() {
    return applied;
  }

  /** An entry waits for this replica's own sync too, so that no checkpoint outruns the log. */
  boolean hasUnapplied() {
    return applied < Math.min(committed(), gate.durableIndex());
  }

  /** Gives the next entry to apply, if it {@link #hasUnapplied}. */
  Log.Entry takeUnapplied() {
    Log.Entry entry = cache.get(++applied);
    unappliedBytes -= entry.payload().length;
    context.unappliedMemory.hold(unappliedBytes);
    context.keptMemory.hold(cache.trim(applied, context.keptMemory.hasRoom()));
    inSync.applied(applied);
    return entry;
  }

  /** Whether the log has the entry of a leader's log at {@code position}, or once had it. */
  boolean has(Position position) {
    long index = position.index();
    if (index > commitIndex) {
      return position.equals(cache.positionAt(index));
    }
    // Of an entry that has left the cache, it is known only that its term was no later.
    boolean agrees =
        index < cache.before().index()
            ? position.term() <= cache.before().term()
            : position.term() == cache.termAt(index);
    COMMITS_STAND.check(agrees, "one has another entry %d, of term %d", index, position.term());
    return true;
  }

  /** Whether this log has the previous entry of an append, which contradicts no commit. */
  boolean canAccept(AppendEntries append) {
    long previous = append.previous().index();
    if (commitIndex <= previous) {
      return append.previous().equals(cache.positionAt(previous));
    }
    long committed = commitIndex - previous;
    return committed <= append.entries().size()
        && append.entries().get((int) committed - 1).term() == cache.termAt(commitIndex);
  }

  void saveTerm(int term, int vote) {
    int lastTerm = context.log.term();
    int lastVote = context.log.vote();
    TERMS_GROW.check(term >= lastTerm, "%d would follow %d", term, lastTerm);
    ONE_VOTE.check(
        term > lastTerm || lastVote == Log.NO_VOTE || lastVote == vote,
        "n%d would get the vote that n%d has",
        vote + 1,
        lastVote + 1);
    context.log.saveTerm(term, vote);
    gate.wrote(last());
  }

  /** Adds a leader's own entry. */
  void append(int term, byte[] payload) {
    put(last().index() + 1, term, payload, commitIndex);
  }

  /** Opens a leader's term, in place of any uncommitted entries of {@code withdrawnTerm}. */
  void open(int term, int withdrawnTerm, LastBatchWitness witness) {
    long kept = last().index();
    while (kept > commitIndex && cache.termAt(kept) == withdrawnTerm) {
      kept--;
    }
    put(kept + 1, term, witness.openingAfter(kept), commitIndex);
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
    long end = last().index();
    COMMITS_STAND.check(index > commitIndex, "%d would be replaced, of %d", index, commitIndex);
    LOG_ORDER.check(index <= end + 1, "entry %d would follow %d", index, end);
    LOG_ORDER.check(term <= context.log.term(), "entry %d is of term %d", index, term);
    TERMS_GROW.check(term >= cache.termAt(index - 1), "entry %d is of term %d", index, term);
    Log.Entry entry = cache.put(index, term, payload);
    inSync.logged(index, payload);
    context.log.append(entry, Math.min(context.lasting(committed), index));
    if (index <= end) {
      gate.replaced(index);
    }
    gate.wrote(last());
  }
}
