package dev.skald.testkit.cluster;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.frame.Frames;
import dev.skald.testkit.storage.SimStorage;
import java.util.List;
import java.util.function.Predicate;

/**
 * In a group of five, one follower acknowledges an entry and forgets it, and only then does another
 * complete its quorum. Those that hold the commit are then cut off, so that the other three would
 * elect a leader without it if the restart guard let them. It spoils up to two disks.
 */
final class ForgottenAcknowledgement {
  /** Long enough for a write to reach a follower's disk, or for a node to start and probe. */
  private static final long STEP_MILLIS = 150;

  private static final long ELECTION_MILLIS = 2500;

  private final Cluster cluster;
  private final ShardSpec shard;
  private final Node leader;
  private final Node forgetter;
  private final Node holder;
  private final boolean leaderForgets;
  private Predicate<Network.Frame> lost = frame -> false;
  private boolean over;

  /** {@code cast} are the shard's leader and two of its followers. */
  ForgottenAcknowledgement(
      Cluster cluster, ShardSpec shard, List<Node> cast, boolean leaderForgets) {
    this.cluster = cluster;
    this.shard = shard;
    leader = cast.get(0);
    forgetter = cast.get(1);
    holder = cast.get(2);
    this.leaderForgets = leaderForgets;
  }

  /** Rolls a node's disk back, and says whether the budget of faults allowed that. */
  interface Spoiler {
    boolean rollBack(Node node, SimStorage.Image image);
  }

  /** Begins, and has {@code repairs} end it. Give the shard a write at once. */
  void begin(Spoiler spoiler, Repairs repairs) {
    SimStorage.Image leaders = leader.disk().copy();
    SimStorage.Image forgetters = forgetter.disk().copy();
    Network.Trap trap = cluster.network().trap(frame -> isOfShard(frame) && lost.test(frame));
    repairs.after(
        3 * STEP_MILLIS + ELECTION_MILLIS,
        () -> {
          over = true;
          trap.open();
        });
    lost = frame -> isEntryPast(forgetter, frame);
    step(
        1,
        () -> {
          lost = frame -> isEntryPast(forgetter, frame) || isHiddenFromForgetter(frame);
          over = !spoiler.rollBack(forgetter, forgetters);
        });
    step(2, () -> lost = frame -> isEntryPast(holder, frame) || involves(forgetter, frame));
    step(
        3,
        () -> {
          boolean forgot = leaderForgets && spoiler.rollBack(leader, leaders);
          lost = frame -> involves(holder, frame) || (!forgot && involves(leader, frame));
        });
  }

  private void step(int number, Runnable action) {
    cluster
        .time()
        .afterMillis(
            number * STEP_MILLIS,
            () -> {
              if (!over) {
                action.run();
              }
            });
  }

  /** It hears all but the leader, or only the holder if the leader is to forget too. */
  private boolean isHiddenFromForgetter(Network.Frame frame) {
    return involves(forgetter, frame)
        && (leaderForgets ? !involves(holder, frame) : involves(leader, frame));
  }

  private boolean isOfShard(Network.Frame frame) {
    return frame.kind() == Frames.Kind.REPLICATION && frame.target() == shard.id();
  }

  private boolean isEntryPast(Node only, Network.Frame frame) {
    return frame.from() == leader.index()
        && frame.to() != only.index()
        && frame.bytes().length > LopsidedMove.LARGE_BYTES;
  }

  private static boolean involves(Node node, Network.Frame frame) {
    return frame.from() == node.index() || frame.to() == node.index();
  }
}
