package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.AppendEntries;
import dev.skald.core.replication.RaftMessage.Tail;
import dev.skald.core.replication.RaftMessage.TailAnswer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Hands over the tail of a log that is about to be cleared: its entries after the last known
 * commit. They may have committed with a peer whose disk has since gone back in time. Keeping them
 * is right even if they have not, so the replica need not know which.
 */
final class TailSender {
  private final ReplicaContext context;
  private final RestartGuard guard;
  private final Tail tail;
  private final Set<Integer> refusers = new HashSet<>();

  /** {@code entries} must not be empty. */
  TailSender(ReplicaContext context, RestartGuard guard, List<Log.Entry> entries) {
    this.context = context;
    this.guard = guard;
    Log.Entry first = entries.getFirst();
    Position committed = new Position(first.previousTerm(), first.index() - 1);
    int term = entries.getLast().term();
    tail =
        new Tail(
            guard.run,
            new AppendEntries(
                term, RaftMessage.NO_ROUND, committed, committed.index(), false, entries));
  }

  /** Whether the log must still be kept, because a peer may yet take what none of them has. */
  boolean pending() {
    return guard.bar().compareTo(tail.end()) < 0
        && !refusers.containsAll(guard.inquiry.believedPeers());
  }

  /** Offers the tail to a peer that has just reported. The next report repeats a lost offer. */
  void offer(int peer) {
    if (guard.informed()
        && pending()
        && guard.inquiry.believedPeers().contains(peer)
        && !refusers.contains(peer)) {
      context.send(peer, tail);
    }
  }

  void answered(int peer, TailAnswer answer) {
    if (answer.nonce() != tail.nonce()) {
      return;
    }
    if (answer.taken()) {
      guard.raiseBar(tail.end());
    } else {
      refusers.add(peer);
    }
  }
}
