package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import java.util.List;
import java.util.Locale;

/**
 * The directory's answer to an operator.
 *
 * @param settled whether every shard has a leader and nothing more can be improved for now
 * @param rebuildsHeld whether so many nodes are silent that none is rebuilt unasked
 * @param crowdedShards how many have two replicas on one machine or in one zone
 */
public record Overview(
    boolean settled,
    boolean rebuildsHeld,
    int shards,
    int crowdedShards,
    List<Node> nodes,
    List<Order> orders) {

  /**
   * One node, in order of id.
   *
   * @param leads how many shards prefer it as their leader
   * @param passedOver whether a copy to it has lately got nowhere
   * @param share the fraction of all hashes of which it holds a copy
   */
  public record Node(
      int id,
      String name,
      String peer,
      String http,
      String machine,
      String zone,
      String state,
      boolean alive,
      int replicas,
      int leads,
      boolean leadsNothing,
      boolean passedOver,
      double share) {}

  static Overview of(ClusterState state, List<Order> orders, boolean planning) {
    int[] replicas = new int[state.nodes().size()];
    int[] leads = new int[replicas.length];
    double[] shares = new double[replicas.length];
    int crowded = 0;
    List<ShardSpec> shards = state.topology().shards();
    for (ShardSpec shard : shards) {
      leads[shard.nodes().getFirst()]++;
      crowded += shard.nodes().stream().anyMatch(n -> state.clashes(shard, n, n) > 0) ? 1 : 0;
      for (int node : shard.nodes()) {
        replicas[node]++;
        shares[node] += shard.share();
      }
    }
    List<Node> nodes =
        state.nodes().stream()
            .map(n -> describe(n, state, replicas[n.id()], leads[n.id()], shares[n.id()]))
            .toList();
    boolean settled =
        planning
            && orders.isEmpty()
            && state.givenUp().isEmpty()
            && state.led().size() == shards.size();
    return new Overview(
        settled, planning && state.massLoss(), shards.size(), crowded, nodes, orders);
  }

  private static Node describe(
      NodeSpec node, ClusterState state, int replicas, int leads, double share) {
    return new Node(
        node.id(),
        node.name(),
        node.peer(),
        node.http(),
        node.machine(),
        node.zone(),
        node.state().name().toLowerCase(Locale.ROOT),
        state.live().contains(node.id()),
        replicas,
        leads,
        node.leadsNothing(),
        state.passedOver().contains(node.id()),
        share);
  }
}
