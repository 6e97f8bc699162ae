package dev.skald.core.directory;

import static java.util.stream.Collectors.toSet;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Places the shards of a new or restored cluster where the directory would want them. */
public final class FirstPlacement {
  /** Two or three are enough, and the directory would finish what they left. */
  private static final int MOST_PLANS = 8;

  private FirstPlacement() {}

  /** So many equal shards on these active nodes, whose ids run from 0. Routers come last. */
  public static Topology of(List<NodeSpec> all, int shards, int copies) {
    List<NodeSpec> nodes = all.stream().filter(NodeSpec::takesReplicas).toList();
    Topology topology = Topology.even(nodes.size(), shards, copies);
    if (nodes.size() == 1
        || (nodes.size() == copies && nodes.stream().allMatch(node -> node.home() == 0))) {
      return topology;
    }
    Plan plan = plan(nodes, topology);
    if (!plan.repairs()) {
      return topology;
    }
    List<List<Integer>> places = inLeadersCopysets(nodes, topology);
    for (int i = 0; i < MOST_PLANS && !plan.goals().isEmpty(); i++) {
      plan = plan(nodes, Topology.of(places));
      plan.goals().forEach(goal -> places.set(topology.ordinalOf(goal.shard().id()), goal.nodes()));
    }
    return Topology.of(places);
  }

  private static List<List<Integer>> inLeadersCopysets(List<NodeSpec> nodes, Topology even) {
    Copysets copysets = new Copysets(allWell(nodes, even), List.of());
    nodes.forEach(node -> copysets.enrol(node.id()));
    while (copysets.formNext()) {}
    List<List<Integer>> places = new ArrayList<>();
    for (ShardSpec shard : even.shards()) {
      int leader = shard.nodes().getFirst();
      List<Integer> copyset = new ArrayList<>(copysets.of(leader));
      if (!copyset.isEmpty()) {
        Collections.rotate(copyset, -copyset.indexOf(leader));
        Collections.rotate(copyset.subList(1, copyset.size()), shard.slot());
      }
      places.add(copyset.isEmpty() ? shard.nodes() : copyset);
    }
    return places;
  }

  private static Plan plan(List<NodeSpec> nodes, Topology topology) {
    int each = topology.shards().size() / nodes.size();
    Plan plan =
        new Plan(
            allWell(nodes, topology), Map.of(), PendingMoves.NONE, each, Weights.EVEN, node -> 0);
    while (plan.step()) {}
    return plan;
  }

  private static ClusterState allWell(List<NodeSpec> nodes, Topology topology) {
    return new ClusterState(
        topology,
        nodes,
        nodes.stream().map(NodeSpec::id).collect(toSet()),
        Set.of(),
        topology.shards().stream().map(ShardSpec::id).collect(toSet()),
        Weights.EVEN,
        Map.of(),
        Set.of(),
        Set.of(),
        topology.copies(),
        true);
  }
}
