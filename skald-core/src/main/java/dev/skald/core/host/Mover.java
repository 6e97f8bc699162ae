package dev.skald.core.host;

import dev.skald.core.context.Context;
import dev.skald.core.directory.Directory;
import dev.skald.core.replication.Replica;
import dev.skald.core.routing.Frames;
import dev.skald.core.routing.ShardSpec;
import dev.skald.core.state.Placement;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in moving one of its shard's replicas. It copies the shard to the new node,
 * commits a last batch that names the next group, and announces that group once both replicas that
 * stay hold the whole log. The argument is in journal/moving-replicas.md.
 */
final class Mover {
  /** An order lapses unless the directory repeats it within this time. */
  private static final long ORDER_MILLIS = 5000;

  private static final long INVITATION_MILLIS = 100;

  /** How long an announcement waits for the newcomer, which saves the next election a delay. */
  private static final long NEWCOMER_MILLIS = 50;

  private final Context context;
  private final Replica replica;
  private final ShardSpec group;
  private @Nullable List<Integer> target;
  private int orderedEpoch;
  private long orderedAt;
  private long invitedAt;

  /** The next group, from when it is in the open batch. */
  private @Nullable ShardSpec next;

  private boolean ended;
  private long endedAt;
  private boolean announced;

  /** {@code group} is the Raft group that the leader was elected in. */
  Mover(Context context, Replica replica, ShardSpec group) {
    this.context = context;
    this.replica = replica;
    this.group = group;
    invitedAt = context.loop.millis() - INVITATION_MILLIS;
    ShardSpec recorded = recorded();
    if (recorded.generation() > group.generation()) {
      next = recorded;
      end();
    } else {
      context.env.atlas().learn(recorded);
    }
  }

  /** Asks for the shard to be on {@code nodes}, if it is still in {@code epoch}. */
  void order(int epoch, List<Integer> nodes) {
    if (nodes.size() == group.nodes().size()
        && nodes.stream().distinct().count() == nodes.size()
        && nodes.stream().filter(node -> !group.nodes().contains(node)).count() <= 1) {
      target = nodes;
      orderedEpoch = epoch;
      orderedAt = context.loop.millis();
    }
  }

  /** Whether the group's last batch has been filled, so that no more turns may run. */
  boolean closing() {
    return next != null;
  }

  /** Whether the group's last batch has committed, so that nothing more may be proposed. */
  boolean ended() {
    return ended;
  }

  /** {@code mayChange} is false while the leader is busy with another change. */
  void tick(boolean mayChange) {
    if (next != null || target == null) {
      return;
    }
    long now = context.loop.millis();
    ShardSpec current = recorded();
    if (now - orderedAt > ORDER_MILLIS || current.epoch() != orderedEpoch) {
      target = null;
      replica.teach(Replica.NOBODY);
      return;
    }
    int newcomer = newcomer(target);
    replica.teach(newcomer);
    if (newcomer != Replica.NOBODY && now - invitedAt >= INVITATION_MILLIS) {
      invitedAt = now;
      var frame = Frames.start(Frames.Kind.INVITATION, group.id(), 256);
      context.loop.send(newcomer, context.env.atlas().about(group.id()).writeTo(frame).toBytes());
    }
    // The next group starts only when all its members are up, so each must have just answered.
    if (mayChange && (newcomer == Replica.NOBODY || others(target).allMatch(replica::inStep))) {
      commit(current.movedTo(target));
    }
  }

  private void commit(ShardSpec moved) {
    target = null;
    Placement.put(context.rows, moved);
    if (moved.generation() == group.generation()) {
      context.afterCommit(() -> context.env.atlas().learn(moved));
    } else {
      next = moved;
      context.afterCommit(this::end);
    }
  }

  private void end() {
    ended = true;
    endedAt = context.loop.millis();
  }

  /** Once {@link #ended}, tells both groups of the next, as soon as that is safe. */
  void announce() {
    ShardSpec moved = next;
    if (moved == null || announced) {
      return;
    }
    boolean patient = context.loop.millis() - endedAt < NEWCOMER_MILLIS;
    if (others(moved.nodes())
        .filter(node -> patient || group.nodes().contains(node))
        .allMatch(replica::holdsAll)) {
      announced = true;
      context.env.atlas().learn(moved);
      byte[] news = context.env.atlas().about(group.id()).toFrame();
      Stream.of(moved.nodes(), group.nodes(), List.of(context.env.leaders().of(Directory.SHARD)))
          .flatMap(this::others)
          .distinct()
          .forEach(node -> context.loop.send(node, news));
    }
  }

  private ShardSpec recorded() {
    return Placement.get(context.rows, group);
  }

  private int newcomer(List<Integer> nodes) {
    return nodes.stream()
        .filter(node -> !group.nodes().contains(node))
        .findFirst()
        .orElse(Replica.NOBODY);
  }

  private Stream<Integer> others(List<Integer> nodes) {
    return nodes.stream().filter(node -> node != context.env.node());
  }
}
