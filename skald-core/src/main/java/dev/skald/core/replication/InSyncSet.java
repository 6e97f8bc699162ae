package dev.skald.core.replication;

import static dev.skald.core.replication.Replica.NOBODY;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Which member, if any, this replica's log leaves out of every quorum. While one is out, each
 * election and each commit involves both of the others, so either of them can restart and learn
 * from the other alone all that it may have forgotten.
 *
 * <p>A member is out from when its {@link Exclusion} is in the log until its return has committed.
 * The leader logs one change at a time, so only the last entry matters.
 */
final class InSyncSet {
  private record Logged(long index, Exclusion change) {}

  private final ReplicaContext context;
  private final RestartGuard guard;
  private final ArrayDeque<Logged> unapplied = new ArrayDeque<>();
  private int committedOut = NOBODY;

  /** {@code applied} is the last such entry that was applied, or is empty. */
  InSyncSet(ReplicaContext context, RestartGuard guard, byte[] applied) {
    this.context = context;
    this.guard = guard;
    Exclusion change = ofThisGroup(applied);
    if (change != null) {
      commit(change);
    }
  }

  /** Takes each entry as it is put in the log, in place of any at or after its index. */
  void logged(long index, byte[] payload) {
    while (!unapplied.isEmpty() && unapplied.getLast().index() >= index) {
      unapplied.removeLast();
    }
    Exclusion change = ofThisGroup(payload);
    if (change != null) {
      unapplied.add(new Logged(index, change));
    }
  }

  void applied(long index) {
    if (!unapplied.isEmpty() && unapplied.getFirst().index() == index) {
      commit(unapplied.removeFirst().change());
    }
  }

  /** Whether a change is in the log, and not yet known to be committed. */
  boolean changing() {
    return !unapplied.isEmpty();
  }

  /** The member that the log leaves out, or nobody. */
  int excluded() {
    return changing() ? unapplied.getLast().change().node() : committedOut;
  }

  /**
   * Whether the votes and acknowledgements of {@code member} count. Those of an excluded one do
   * once an operator has given up another, since nothing could commit without them.
   */
  boolean counts(int member) {
    return member != excluded() || guard.lostOtherThan(member);
  }

  /** The peer that this log proves to be out at both of the others, or nobody. */
  int provenOut() {
    return changing() || counts(committedOut) || committedOut == context.node
        ? NOBODY
        : committedOut;
  }

  /** The entry that leaves {@code member} out, or takes it back. */
  byte[] entry(int member, boolean out) {
    return new Exclusion(context.spec.id(), context.spec.generation(), member, out).toPayload();
  }

  private void commit(Exclusion change) {
    committedOut = change.out() ? change.node() : NOBODY;
  }

  private @Nullable Exclusion ofThisGroup(byte[] payload) {
    if (!Exclusion.isIn(payload)) {
      return null;
    }
    Exclusion change = Exclusion.read(payload);
    return change.shard() == context.spec.id() && change.generation() == context.spec.generation()
        ? change
        : null;
  }
}
