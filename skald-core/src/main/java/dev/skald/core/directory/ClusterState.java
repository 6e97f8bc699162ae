package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.NodeSpec.State;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A cluster as the directory sees it at one moment.
 *
 * @param nodes by id, which has no gaps
 * @param live the nodes heard from just now
 * @param dead those that neither it nor their peers have heard for so long that they are replaced
 * @param led the shards whose leaders have just reported
 * @param heats how many times its share of the work each hot shard does, by id
 * @param cutOff by shard, a member that its leader has not heard for so long that it is replaced
 * @param givenUp the orders that have lately got nowhere, and are not repeated yet
 * @param passedOver the nodes that those were to give a copy, which get one only as a last resort
 */
record ClusterState(
    Topology topology,
    List<NodeSpec> nodes,
    Set<Integer> live,
    Set<Integer> dead,
    Set<Integer> led,
    Map<Integer, Integer> heats,
    Map<Integer, Integer> cutOff,
    Set<Order> givenUp,
    Set<Integer> passedOver) {

  /** More than this share of the nodes silent at once is an outage, not a failed machine. */
  private static final int MASS_LOSS_DIVISOR = 5;

  /** Whether {@code node} may be given replicas. */
  boolean takes(int node) {
    return live.contains(node) && nodes.get(node).state() == State.ACTIVE;
  }

  /** Whether {@code node} may be made a shard's preferred leader. */
  boolean mayLead(int node) {
    return takes(node) && !nodes.get(node).leadsNothing();
  }

  /** Whether the replica of {@code shard} on {@code node} has been silent for too long. */
  boolean lost(ShardSpec shard, int node) {
    return dead.contains(node) || Integer.valueOf(node).equals(cutOff.get(shard.id()));
  }

  /**
   * Whether so many nodes with replicas are silent that rebuilding them would do more harm than
   * waiting.
   */
  boolean massLoss() {
    List<NodeSpec> active = nodes.stream().filter(node -> node.state() == State.ACTIVE).toList();
    Set<Integer> holders = new HashSet<>();
    topology.shards().forEach(shard -> holders.addAll(shard.nodes()));
    long silent =
        active.stream()
            .filter(node -> !live.contains(node.id()) && holders.contains(node.id()))
            .count();
    return silent > Math.max(1, active.size() / MASS_LOSS_DIVISOR);
  }

  /** Whether the order is still to be done, and all that it needs is there. */
  boolean allows(Order order) {
    ShardSpec shard = topology.shardOf(order.shard());
    List<Integer> needed = order.splits() ? shard.nodes() : order.nodes();
    return shard.epoch() == order.epoch()
        && led.contains(shard.id())
        && needed.stream()
            .allMatch(node -> shard.nodes().contains(node) ? live.contains(node) : takes(node));
  }

  /** How badly {@code node} would share its fate with the replicas other than {@code leaver}'s. */
  int clashes(ShardSpec shard, int leaver, int node) {
    NodeSpec one = nodes.get(node);
    int clashes = 0;
    for (int peer : shard.nodes()) {
      NodeSpec other = nodes.get(peer);
      if (peer != leaver) {
        clashes += one.machine().equals(other.machine()) ? 3 : 0;
        clashes += !one.zone().isEmpty() && one.zone().equals(other.zone()) ? 1 : 0;
      }
    }
    return clashes;
  }
}
