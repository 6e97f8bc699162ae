package dev.skald.core.directory;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.NodeSpec.State;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.state.Row;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;

/** A cluster that is only its map, and carries out each round of the planner's orders at once. */
final class PaperCluster {
  /** Where a node stands. */
  record Site(String zone, String rack, String machine) {
    static Site unlabelled(int node) {
      return new Site("", "", "m" + node);
    }

    static Site inThreeZones(int node) {
      return new Site("z" + node % 3, "", "m" + node);
    }
  }

  final List<NodeSpec> nodes = new ArrayList<>();
  final Set<Integer> silent = new HashSet<>();
  final Set<Integer> dead = new HashSet<>();
  final Set<Integer> passedOver = new HashSet<>();
  final Set<Integer> saturated = new HashSet<>();
  Topology topology;
  Rebalancer rebalancer;
  int replicas;
  int copies;
  int orders;
  boolean growsInOneStep = true;

  /** The most that a node can lead and still keep up, as a multiple of the mean. */
  double capacity = Loads.OVERLOAD;

  /** The most shards that one failure could have stopped, after any round. */
  long mostCrowded;

  private final int shardsANode;
  private final IntFunction<Site> sites;
  private Loads loads = new Loads(Weights.EVEN, 0);
  private Speeds speeds = new Speeds(Duration.ofMinutes(2));
  private long now;

  PaperCluster(int size, IntFunction<Site> sites) {
    this(size, 3, sites);
  }

  PaperCluster(int size, int shardsANode, IntFunction<Site> sites) {
    this(size, shardsANode, 3, sites);
  }

  PaperCluster(int size, int shardsANode, int replicas, IntFunction<Site> sites) {
    this.replicas = replicas;
    this.shardsANode = shardsANode;
    this.sites = sites;
    rebalancer = new Rebalancer(shardsANode, PendingMoves.NONE, () -> 0, speeds::busy);
    growTo(size);
    topology = FirstPlacement.of(List.copyOf(nodes), Math.max(1, shardsANode * size), replicas);
  }

  void growTo(int size) {
    for (int id = nodes.size(); id < size; id++) {
      Site at = sites.apply(id);
      nodes.add(new NodeSpec(id, "n" + id, "", "", at.machine, at.zone, at.rack, State.ACTIVE, 1));
    }
  }

  void set(int node, State state) {
    nodes.set(node, nodes.get(node).in(state));
  }

  /** A new leader of the directory remembers only what is stored. */
  void failOver() {
    speeds = new Speeds(Duration.ofMinutes(2));
    rebalancer =
        new Rebalancer(
            shardsANode,
            PendingMoves.read(stored(rebalancer.pendingMoves())),
            () -> 0,
            speeds::busy);
    loads = new Loads(Weights.read(stored(loads.planned())), now);
  }

  private static Input stored(Row row) {
    Output out = new Output(64);
    row.writeTo(out);
    return new Input(out.toBytes());
  }

  /** Returns how many orders that took. */
  int settle() {
    int before = orders;
    for (int round = 0; round < 2000; round++) {
      if (!carryOutARound()) {
        return orders - before;
      }
    }
    throw new AssertionError("The orders never end");
  }

  boolean carryOutARound() {
    ClusterState state = state();
    List<ShardSpec> changed = new ArrayList<>();
    for (Order order : rebalancer.next(state, Map.of())) {
      ShardSpec shard = topology.shardOf(order.shard());
      orders++;
      int newcomers = Draft.without(order.nodes(), shard.nodes()).size();
      assertThat(newcomers)
          .isLessThanOrEqualTo(
              growsInOneStep ? Math.max(1, order.nodes().size() - shard.nodes().size()) : 1);
      copies += newcomers;
      changed.addAll(
          order.splits()
              ? List.of(shard.lowerHalf(), shard.upperHalf())
              : List.of(shard.movedTo(order.nodes())));
    }
    topology = topology.with(changed);
    long crowded = topology.shards().stream().filter(state::crowded).count();
    mostCrowded = Math.max(mostCrowded, crowded);
    return !changed.isEmpty();
  }

  /** Has each shard report so many turns a second, and returns how many orders followed. */
  int work(int seconds, ToDoubleFunction<ShardSpec> turns) {
    int before = orders;
    for (int i = 0; i < seconds; i += (int) (Loads.WINDOW_MILLIS / 1000)) {
      report(turns);
      settle();
    }
    return orders - before;
  }

  /** Lets one window of measurement pass. */
  void report(ToDoubleFunction<ShardSpec> turns) {
    Map<ShardSpec, Double> counts =
        topology.shards().stream().collect(toMap(shard -> shard, turns::applyAsDouble));
    double[] leading = leading(counts::get);
    for (ShardSpec shard : topology.shards()) {
      int leader = shard.nodes().getFirst();
      boolean strained = saturated.contains(leader) || leading[leader] > capacity;
      loads.report(shard, counts.get(shard).longValue(), strained);
    }
    now += Loads.WINDOW_MILLIS;
    loads.review(state(), now);
  }

  /** Lets a second pass, in which each live node reports that, and a round is carried out. */
  void pace(IntFunction<NodeSpeed> paces) {
    now += Heartbeater.HEARTBEAT_MILLIS;
    ClusterState state = state();
    for (int node : state.live()) {
      List<ShardSpec> led =
          topology.shardsOn(node).stream().filter(s -> s.nodes().getFirst() == node).toList();
      speeds.report(node, paces.apply(node), led, now);
    }
    speeds
        .review(state, rebalancer.pendingMoves().copysets(), List.of(), now, () -> now)
        .forEach(node -> nodes.set(node.id(), node));
    carryOutARound();
  }

  /** What the busiest node leads, as a multiple of the mean. */
  double busiest(ToDoubleFunction<ShardSpec> turns) {
    return Arrays.stream(leading(turns)).max().orElseThrow();
  }

  private double[] leading(ToDoubleFunction<ShardSpec> turns) {
    return state().leading(Weights.measure(topology, turns, shard -> false));
  }

  /** What the busiest event loop leads under even load, as a multiple of the mean. */
  double busiestLoop() {
    double[] loops = new double[shardsANode * nodes.size()];
    for (ShardSpec shard : topology.shards()) {
      loops[shardsANode * shard.nodes().getFirst() + shard.slot() % shardsANode] += shard.share();
    }
    return Arrays.stream(loops).max().orElseThrow() * loops.length;
  }

  /** What the fullest node holds, as a multiple of the mean. */
  double fullest() {
    double most = overview().nodes().stream().mapToDouble(Overview.Node::share).max().orElse(0);
    return most * (nodes.size() - dead.size()) / replicas;
  }

  /** The fraction of all pairs of nodes whose death would cost some shard its majority. */
  double fatalPairs() {
    Set<List<Integer>> pairs = new HashSet<>();
    for (ShardSpec shard : topology.shards()) {
      for (int one : shard.nodes()) {
        shard.nodes().stream().filter(n -> n != one).forEach(n -> pairs.add(List.of(one, n)));
      }
    }
    double alive = nodes.size() - dead.size();
    return pairs.size() / alive / (alive - 1);
  }

  Overview overview() {
    ClusterState state = state();
    return Overview.of(
        state,
        shard -> state.topology().shardOf(shard).nodes().getFirst(),
        List.of(),
        rebalancer,
        loads.measured(),
        true,
        node -> false,
        shard -> List.of());
  }

  ClusterState state() {
    return new ClusterState(
        topology,
        List.copyOf(nodes),
        nodes.stream()
            .map(NodeSpec::id)
            .filter(id -> !dead.contains(id) && !silent.contains(id))
            .collect(toSet()),
        new HashSet<>(dead),
        topology.shards().stream().map(ShardSpec::id).collect(toSet()),
        loads.planned(),
        Map.of(),
        Set.of(),
        Set.copyOf(passedOver),
        replicas,
        growsInOneStep);
  }
}
