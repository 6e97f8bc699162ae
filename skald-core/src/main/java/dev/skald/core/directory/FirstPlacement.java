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
  public static Topology of(List<NodeSpec> all, int shards) {
    List<NodeSpec> nodes = all.stream().filter(NodeSpec::takesReplicas).toList();
    Topology topology = Topology.even(nodes.size(), shards);
    if (nodes.size() <= Trios.SIZE) {
      return topology;
    }
    Plan plan = plan(nodes, topology);
    if (!plan.repairs()) {
      return topology;
    }
    List<List<Integer>> places = inLeadersTrios(nodes, topology);
    for (int i = 0; i < MOST_PLANS && !plan.goals().isEmpty(); i++) {
      plan = plan(nodes, Topology.of(places));
      plan.goals().forEach(goal -> places.set(topology.ordinalOf(goal.shard().id()), goal.nodes()));
    }
    return Topology.of(places);
  }

  private static List<List<Integer>> inLeadersTrios(List<NodeSpec> nodes, Topology even) {
    Trios trios = new Trios(allWell(nodes, even), List.of());
    nodes.forEach(node -> trios.enrol(node.id()));
    while (trios.formNext()) {}
    List<List<Integer>> places = new ArrayList<>();
    for (ShardSpec shard : even.shards()) {
      int leader = shard.nodes().getFirst();
      List<Integer> trio = new ArrayList<>(trios.of(leader));
      if (!trio.isEmpty()) {
        Collections.rotate(trio, -trio.indexOf(leader));
        Collections.rotate(trio.subList(1, Trios.SIZE), shard.slot());
      }
      places.add(trio.isEmpty() ? shard.nodes() : trio);
    }
    return places;
  }

  private static Plan plan(List<NodeSpec> nodes, Topology topology) {
    int each = topology.shards().size() / nodes.size();
    Plan plan = new Plan(allWell(nodes, topology), Map.of(), Intent.NONE, each, Weights.EVEN);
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
        Set.of());
  }
}
