package dev.skald.core.replication;

import static dev.skald.core.replication.Replica.NOBODY;

import dev.skald.core.port.Log;

/**
 * Brings a replica's owner up to date with its {@link Raft}: who leads, what has committed, and
 * which reads are confirmed. The owner may call the replica back, or close it, at each step.
 */
final class Notifier {
  private final ReplicaContext context;
  private final Replica.Owner owner;

  // What the owner has been told.
  private int term;
  private int leader = NOBODY;
  private int lastLeader = NOBODY;
  private int leadingTerm;

  /** Keeps a call from the owner from telling it the next thing in the middle of this one. */
  private boolean telling;

  Notifier(ReplicaContext context, Replica.Owner owner) {
    this.context = context;
    this.owner = owner;
  }

  /** The last term in which the owner was told that it leads. */
  int leadingTerm() {
    return leadingTerm;
  }

  boolean everLed() {
    return lastLeader != NOBODY;
  }

  void tell(Raft raft) {
    if (telling) {
      return;
    }
    telling = true;
    try {
      while (!context.closed() && tellOneThing(raft)) {
        // Each step may have changed what there is to tell.
      }
    } finally {
      telling = false;
    }
  }

  private boolean tellOneThing(Raft raft) {
    LeaderState leading = raft.leaderState();
    if (raft.term() != term || raft.leader() != leader) {
      term = raft.term();
      leader = raft.leader();
      lastLeader = leader == NOBODY ? lastLeader : leader;
      owner.leaderChanged(term, leader);
    } else if (raft.log.hasUnapplied()
        && !context.installing()
        && ((leading != null && leadingTerm == term) || owner.hasRoomToApply())) {
      Log.Entry entry = raft.log.takeUnapplied();
      context.apply(entry);
      if (leading != null
          && leading.equals(raft.leaderState())
          && Exclusion.isIn(entry.payload())) {
        leading.setChanged();
      }
    } else if (leading != null && leadingTerm != term && raft.log.applied() >= leading.firstIndex) {
      leadingTerm = term;
      owner.leading(term);
    } else if (leading != null && leading.takeConfirmedRead()) {
      owner.confirmed();
    } else {
      return false;
    }
    return true;
  }
}
