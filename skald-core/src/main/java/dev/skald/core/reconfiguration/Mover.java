package dev.skald.core.reconfiguration;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.Context;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.Placement;
import dev.skald.model.wire.Format;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's part in moving, adding or dropping replicas. It copies the shard to any new node, and
 * commits a last batch that names the next group. The {@link Reconfiguration} does the rest.
 */
public final class Mover {
  /** An order lapses unless the directory repeats it within this time. */
  private static final long ORDER_MILLIS = 5000;

  private final Context context;
  private final Replica replica;
  private final Reconfiguration reconfiguration;
  private final ShardSpec group;
  private final int term;
  private final LostChanges lost;
  private @Nullable List<Integer> target;
  private int orderedEpoch;
  private long orderedAt;
  private boolean closing;

  /** {@code group} is the Raft group that the leader was elected in, for {@code term}. */
  public Mover(
      Context context,
      Replica replica,
      Reconfiguration reconfiguration,
      ShardSpec group,
      int term) {
    this.context = context;
    this.replica = replica;
    this.reconfiguration = reconfiguration;
    this.group = group;
    this.term = term;
    lost = new LostChanges(context);
    closing = reconfiguration.ended();
    if (!closing) {
      context.env.clusterMap().learn(recorded());
    }
  }

  /** Asks for the shard to be on {@code nodes}, if it is still in {@code epoch}. */
  public void order(int epoch, List<Integer> nodes) {
    List<Integer> newcomers = nodes.stream().filter(node -> !group.nodes().contains(node)).toList();
    boolean onlyGrows = nodes.containsAll(group.nodes());
    if (mayHave(nodes.size())
        && nodes.stream().distinct().count() == nodes.size()
        && (newcomers.size() <= 1 || onlyGrows)) {
      // An older release would announce a group on the word of two newcomers.
      target =
          newcomers.size() <= 1 || context.rows.writes(Format.V7)
              ? nodes
              : nodes.stream().filter(node -> !node.equals(newcomers.getLast())).toList();
      orderedEpoch = epoch;
      orderedAt = context.loop.millis();
    }
  }

  private boolean mayHave(int members) {
    return members == group.nodes().size()
        || (group.nodes().size() > 1
            && members >= Topology.FEWEST_COPIES
            && members <= Topology.MOST_COPIES);
  }

  /** Whether the group's last batch has been filled, so that no more turns may run. */
  public boolean closing() {
    return closing;
  }

  /**
   * {@code mayChange} is false while the leader is busy with another change. {@code mayClose} is
   * asked once all else is ready.
   */
  public void tick(boolean mayChange, BooleanSupplier mayClose) {
    if (mayChange) {
      lost.recordMove(group);
    }
    List<Integer> nodes = target;
    if (closing || nodes == null || lost.includeSplit()) {
      return;
    }
    ShardSpec current = recorded();
    if (context.loop.millis() - orderedAt > ORDER_MILLIS || current.epoch() != orderedEpoch) {
      target = null;
      replica.setLearners(List.of());
      return;
    }
    ShardSpec moved = current.movedTo(nodes);
    reconfiguration.setLearners(nodes);
    if (moved.generation() == current.generation()) {
      if (mayChange) {
        target = null;
        Placement.put(context.rows, moved);
        context.afterCommit(() -> reconfiguration.publish(moved));
      }
      return;
    }
    List<Long> founders = reconfiguration.takeIncarnations(nodes);
    // A move that begins with a member down would leave no room for a death during it.
    if (mayChange
        && founders.size() == nodes.size()
        && nodes.stream().allMatch(node -> node == context.env.node() || replica.inStep(node))
        && mayClose.getAsBoolean()) {
      closing = true;
      context.rows.put(
          Placement.KEY, new Placement(moved, term + Replica.TERMS_BETWEEN_GROUPS, founders));
    } else {
      reconfiguration.poll(nodes);
    }
  }

  /** Once it is {@link #closing}, the members of the next group. */
  public List<Integer> nextNodes() {
    return recorded().nodes();
  }

  private ShardSpec recorded() {
    return Placement.get(context.rows, group);
  }
}
