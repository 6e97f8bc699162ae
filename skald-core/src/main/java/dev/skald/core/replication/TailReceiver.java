package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.Tail;
import dev.skald.core.replication.RaftMessage.TailAnswer;
import org.jspecify.annotations.Nullable;

/**
 * Takes what a {@link TailSender} offers, if that makes this log more up to date. The result is a
 * prefix of some leader's log that is ahead of this one, and so has every commit that this one has.
 *
 * <p>It does so even before its replica has joined, since that may be waiting for the sender.
 */
final class TailReceiver {
  private final ReplicaContext context;
  private final RestartGuard guard;

  /** The write to the log that took the last tail, if any. */
  private long mark;

  TailReceiver(ReplicaContext context, RestartGuard guard) {
    this.context = context;
    this.guard = guard;
  }

  /** Whether a crash would keep all that it has taken. */
  boolean synced() {
    return context.log.synced() >= mark;
  }

  /**
   * @param raft null until this replica has joined
   * @param leastTerm the term from which a replica that holds the tail must start
   */
  void take(int peer, Tail tail, RaftLog log, @Nullable Raft raft, int leastTerm) {
    boolean behind = log.last().compareTo(tail.end()) < 0;
    // A member that is out may not campaign, so its log must not become the best.
    if (!log.inSync.counts(context.node) || (behind && !fits(tail, log, leastTerm))) {
      context.send(peer, new TailAnswer(tail.nonce(), false));
      return;
    }
    if (behind) {
      if (!context.takesEntries()) {
        return; // It will be offered again.
      }
      append(tail, log, raft);
    }
    log.gate.send(peer, new TailAnswer(tail.nonce(), true));
  }

  private boolean fits(Tail tail, RaftLog log, int leastTerm) {
    int term = Math.max(tail.end().term(), leastTerm);
    boolean ofThisGroup = term - context.log.term() < Replica.TERMS_BETWEEN_GROUPS / 2;
    return ofThisGroup && log.canAccept(tail.append());
  }

  private void append(Tail tail, RaftLog log, @Nullable Raft raft) {
    AppendEntries append = tail.append();
    if (append.term() > context.log.term()) {
      if (raft != null) {
        raft.becomeUnattached(append.term());
      } else {
        log.saveTerm(append.term(), Log.NO_VOTE);
      }
    }
    log.accept(append);
    mark = context.log.written();
    // An earlier run may have acted on these entries, whatever the sender reports from now on.
    Position end = tail.end();
    guard.raiseBar(end);
    if (raft == null) {
      guard.inquiry.recovered(end, log.inSync.provenOut());
    }
  }
}
