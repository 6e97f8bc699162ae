package dev.skald.core.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which members this replica's log leaves out of every quorum. Those have no part in any election
 * or commit, so a replica that restarts can learn without them all that it may have forgotten.
 *
 * <p>A member is out from when its {@link Exclusion} is in the log until its return has committed.
 * The leader logs one change at a time, and each names all who are out, so only the last matters.
 */
final class InSyncSet {
  private record Logged(long index, Exclusion change) {}

  private final ReplicaContext context;
  private final RestartGuard guard;
  private final ArrayDeque<Logged> unapplied = new ArrayDeque<>();
  private List<Integer> committedOut = List.of();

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

  /** The members that the log leaves out. */
  List<Integer> excluded() {
    return changing() ? allNamedBy(unapplied.getLast().change()) : committedOut;
  }

  /** Whether a quorum would be left without one more member. */
  boolean hasRoom() {
    return excluded().size() < context.spec.spareMembers();
  }

  /** Whether the votes and acknowledgements of {@code member} count. */
  boolean counts(int member) {
    List<Integer> out = excluded();
    return out.isEmpty() || !out.contains(member) || overruled(out);
  }

  /** Whether an operator has given up so many that nothing could commit without those out. */
  private boolean overruled(List<Integer> out) {
    return out.size() + guard.lostOtherThan(out) > context.spec.spareMembers();
  }

  /** The peers that this log proves to be out at every member that could lead. */
  List<Integer> provenOut() {
    List<Integer> out = changing() ? unapplied.getLast().change().others() : committedOut;
    return out.stream().filter(member -> member != context.node && !counts(member)).toList();
  }

  /** The entry that leaves {@code member} out, or takes it back. No change may be under way. */
  byte[] entry(int member, boolean out) {
    List<Integer> others = committedOut.stream().filter(other -> other != member).toList();
    return new Exclusion(context.spec.id(), context.spec.generation(), member, out, others)
        .toPayload();
  }

  private void commit(Exclusion change) {
    committedOut = change.out() ? allNamedBy(change) : change.others();
  }

  private static List<Integer> allNamedBy(Exclusion change) {
    return Stream.concat(change.others().stream(), Stream.of(change.node())).toList();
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
