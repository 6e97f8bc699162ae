package dev.skald.core.directory;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Carries out each round of orders at once, until the planner has no more. */
class RebalancerTest {
  @Test
  void aClusterAsFoundedNeedsNothing() {
    for (int size : List.of(3, 4, 5, 12, 100)) {
      ClusterState state = state(Topology.even(size, 4 * size), nodes(size, id -> "m" + id));
      assertThat(new Rebalancer(state, List.of(), 4).plan()).isEmpty();
    }
  }

  @Test
  void threeNodesGrowToHundredsEvenly() {
    List<NodeSpec> nodes = nodes(300, id -> "m" + id / 4 + (id < 3 ? "-" + id : ""));

    Topology grown = settle(Topology.even(3, 12), nodes);

    Overview overview = Overview.of(state(grown, nodes), List.of(), true);
    assertThat(overview.shards()).isEqualTo(1200);
    assertThat(overview.crowdedShards()).isZero();
    for (Overview.Node node : overview.nodes()) {
      assertThat(node.share() * 300 / 3).isBetween(0.85, 1.15);
      assertThat(node.leads()).isBetween(2, 7);
      assertThat(node.replicas()).isLessThanOrEqualTo(18);
    }
  }

  @Test
  void foundersThatShareMachinesAreParted() {
    List<NodeSpec> nodes = nodes(12, id -> "m" + id / 4);

    Topology parted = settle(Topology.even(12, 48), nodes);

    Overview overview = Overview.of(state(parted, nodes), List.of(), true);
    assertThat(overview.crowdedShards()).isZero();
    assertThat(overview.nodes()).allMatch(node -> node.replicas() == 12);
  }

  @Test
  void noNodeTakesMoreThanTwoCopiesAtOnce() {
    Topology topology = Topology.even(20, 80);
    ClusterState state = state(topology, nodes(21, id -> "m" + id));

    List<Order> orders = new Rebalancer(state, List.of(), 0).plan();

    assertThat(orders.stream().filter(order -> order.nodes().contains(20))).hasSize(2);
    assertThat(new Rebalancer(state, orders, 0).plan()).noneMatch(o -> o.nodes().contains(20));
  }

  @Test
  void heatPutsTwoLeadersOnALoopOnlyToRelieveABusierOneAndOnlyWhileItLasts() {
    List<NodeSpec> nodes = nodes(12, id -> "m" + id);
    Topology even = Topology.even(12, 48);
    Map<Integer, Integer> warm = Map.of(0, 2, even.shards().get(12).id(), 2);
    assertThat(settle(even, nodes, warm).shards()).isEqualTo(even.shards());

    Topology relieved = settle(even, nodes, Map.of(0, 8));
    assertThat(relieved.shards()).filteredOn(shard -> shard.nodes().getFirst() == 0).hasSize(1);

    assertThat(settle(relieved, nodes).shards())
        .extracting(shard -> List.of(shard.nodes().getFirst(), shard.slot()))
        .doesNotHaveDuplicates();
  }

  private static Topology settle(Topology start, List<NodeSpec> nodes) {
    return settle(start, nodes, Map.of());
  }

  private static Topology settle(
      Topology start, List<NodeSpec> nodes, Map<Integer, Integer> heats) {
    Topology topology = start;
    for (int round = 0; round < 500; round++) {
      List<ShardSpec> changed = new ArrayList<>();
      for (Order order : new Rebalancer(state(topology, nodes, heats), List.of(), 4).plan()) {
        ShardSpec shard = topology.shardOf(order.shard());
        changed.addAll(order.splits() ? halves(shard) : List.of(shard.movedTo(order.nodes())));
      }
      if (changed.isEmpty()) {
        return topology;
      }
      topology = topology.with(changed);
    }
    throw new AssertionError("The orders never end");
  }

  private static List<ShardSpec> halves(ShardSpec shard) {
    int middle = (shard.id() + shard.end()) >>> 1;
    int epoch = shard.epoch() + 1;
    return List.of(
        new ShardSpec(shard.id(), middle, shard.nodes(), 0, epoch, shard.generation()),
        new ShardSpec(middle, shard.end(), shard.nodes(), 0, epoch, shard.generation()));
  }

  private static ClusterState state(Topology topology, List<NodeSpec> nodes) {
    return state(topology, nodes, Map.of());
  }

  private static ClusterState state(
      Topology topology, List<NodeSpec> nodes, Map<Integer, Integer> heats) {
    return new ClusterState(
        topology,
        nodes,
        nodes.stream().map(NodeSpec::id).collect(toSet()),
        Set.of(),
        topology.shards().stream().map(ShardSpec::id).collect(toSet()),
        heats,
        Map.of(),
        Set.of(),
        Set.of());
  }

  private static List<NodeSpec> nodes(int count, IntFunction<String> machine) {
    return IntStream.range(0, count)
        .mapToObj(
            id ->
                new NodeSpec(id, "n" + id, "", "", machine.apply(id), "", NodeSpec.State.ACTIVE, 1))
        .toList();
  }
}
