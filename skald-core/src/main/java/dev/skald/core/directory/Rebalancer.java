package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the next few orders, most urgent first. A node's load is the range of hashes that it
 * holds, and for those that it leads, that range times the shard's {@link Heat}. Every order
 * lessens the replicas in danger, the clashes or the unevenness, so they end.
 */
final class Rebalancer {
  /** The most copies and splits that a node takes part in at once. */
  private static final int TASKS_PER_NODE = 2;

  private static final int MORE_THAN_COPIES = 4;

  private final ClusterState state;
  private final int shardsPerNode;
  private final List<Integer> takers;

  /** The takers that have not lately failed to take a copy. */
  private final List<Integer> proven;

  /** A few takers of each zone, among which is one of the best separated from any shard. */
  private final List<Integer> specimens;

  private final List<Order> fresh = new ArrayList<>();
  private final Set<Integer> ordered = new HashSet<>();

  // By node, as they will be once all orders are done.
  private final long[] held;
  private final long[] leading;
  private final long[] leadingWidth;

  /** As {@link #leading}, by node and then by slot. Shards of one slot share a loop. */
  private final Map<Integer, Map<Integer, Long>> leadingBySlot = new TreeMap<>();

  private final int[] tasks;

  private int allowance;
  private int shardCount;

  Rebalancer(ClusterState state, Collection<Order> underWay, int shardsPerNode) {
    this.state = state;
    this.shardsPerNode = shardsPerNode;
    int nodes = state.nodes().size();
    takers = IntStream.range(0, nodes).filter(state::takes).boxed().toList();
    proven = takers.stream().filter(node -> !state.passedOver().contains(node)).toList();
    specimens = specimens();
    held = new long[nodes];
    leading = new long[nodes];
    leadingWidth = new long[nodes];
    tasks = new int[nodes];
    allowance = Math.max(2, takers.size() / 2);
    shardCount = state.topology().shards().size();
    state.topology().shards().forEach(shard -> weigh(shard, shard.nodes(), 1));
    underWay.forEach(this::count);
  }

  private List<Integer> specimens() {
    Map<String, Map<String, List<Integer>>> zones = new TreeMap<>();
    for (int taker : proven) {
      NodeSpec node = state.nodes().get(taker);
      zones
          .computeIfAbsent(node.zone(), zone -> new TreeMap<>())
          .computeIfAbsent(node.machine(), machine -> new ArrayList<>())
          .add(taker);
    }
    return zones.values().stream()
        .flatMap(machines -> machines.values().stream().limit(MORE_THAN_COPIES))
        .flatMap(nodes -> nodes.stream().limit(MORE_THAN_COPIES))
        .toList();
  }

  List<Order> plan() {
    evacuate();
    separate();
    if (!state.massLoss()) {
      split();
      evenReplicas();
      evenLeaders();
    }
    return fresh;
  }

  /** Rebuilds the replicas that are lost, and then empties the nodes that an operator has named. */
  private void evacuate() {
    boolean rebuilding = !state.massLoss();
    for (boolean lostOnly : List.of(true, false)) {
      for (ShardSpec shard : free()) {
        for (int node : shard.nodes()) {
          boolean unwanted =
              switch (state.nodes().get(node).state()) {
                case JOINING, ACTIVE -> rebuilding && state.lost(shard, node);
                case DRAINING, LEAVING, REMOVED -> true;
              };
          boolean silent = state.lost(shard, node) || !state.live().contains(node);
          if (unwanted && (silent || !lostOnly)) {
            if (proven.stream().anyMatch(taker -> fits(shard, node, taker))) {
              rehome(shard, node, Integer.MAX_VALUE);
            } else {
              moveToEmptiest(shard, node, takers.stream());
            }
          }
        }
      }
    }
  }

  /** Parts replicas that share a machine or a zone, where another node would share less. */
  private void separate() {
    for (ShardSpec shard : free()) {
      for (int node : shard.nodes().reversed()) {
        int clashes = state.clashes(shard, node, node);
        if (clashes > 0 && state.live().contains(node)) {
          rehome(shard, node, clashes - 1);
        }
      }
    }
  }

  /** Waits for one of the best-separated nodes to be free, rather than take a worse one. */
  private void rehome(ShardSpec shard, int leaver, int mostClashes) {
    if (allowance <= 0 || !idle(source(shard))) {
      return;
    }
    int least =
        specimens.stream()
            .filter(node -> fits(shard, leaver, node))
            .mapToInt(node -> state.clashes(shard, leaver, node))
            .min()
            .orElse(0);
    if (least <= mostClashes) {
      moveToEmptiest(
          shard,
          leaver,
          proven.stream().filter(node -> state.clashes(shard, leaver, node) == least));
    }
  }

  private void moveToEmptiest(ShardSpec shard, int leaver, Stream<Integer> candidates) {
    candidates
        .filter(node -> idle(node) && fits(shard, leaver, node))
        .min(Comparator.comparingLong(node -> held[node]))
        .ifPresent(node -> move(shard, leaver, node));
  }

  private boolean fits(ShardSpec shard, int leaver, int newcomer) {
    return !shard.nodes().contains(newcomer)
        && (state.givenUp().isEmpty()
            || !state.givenUp().contains(moving(shard, leaver, newcomer)));
  }

  /** Halves the widest shards. Holders split for at most as many again, and then spread out. */
  private void split() {
    long holders = takers.stream().filter(node -> held[node] > 0).count();
    long wanted = shardsPerNode * Math.min(takers.size(), 2 * holders);
    List<ShardSpec> shards = state.topology().shards();
    long widest = shards.stream().mapToLong(Rebalancer::width).max().orElse(0);
    for (ShardSpec shard : free()) {
      if (shardCount < wanted
          && 3 * width(shard) > 2 * widest
          && allowance > 0
          && shard.nodes().stream().allMatch(this::idle)) {
        issue(new Order(shard.id(), shard.epoch(), List.of()));
      }
    }
  }

  private void evenReplicas() {
    List<List<ShardSpec>> byNode = new ArrayList<>();
    state.nodes().forEach(node -> byNode.add(new ArrayList<>()));
    free().forEach(shard -> shard.nodes().forEach(node -> byNode.get(node).add(shard)));
    List<Integer> byLoad =
        proven.stream().sorted(Comparator.comparingLong(node -> held[node])).toList();
    long narrowest =
        state.topology().shards().stream().mapToLong(Rebalancer::width).min().orElse(0);
    for (int light : byLoad) {
      for (int heavy : byLoad.reversed()) {
        if (allowance <= 0 || !idle(light) || held[heavy] - held[light] <= narrowest) {
          break;
        }
        byNode.get(heavy).removeIf(shard -> ordered.contains(shard.id()) || !idle(source(shard)));
        for (ShardSpec shard : byNode.get(heavy)) {
          if (evens(held[heavy] - held[light], width(shard))
              && !shard.nodes().contains(light)
              && state.clashes(shard, heavy, light) <= state.clashes(shard, heavy, heavy)) {
            move(shard, heavy, light);
          }
        }
      }
    }
  }

  /** Begins with the shards that share a loop with other leaders. */
  private void evenLeaders() {
    Comparator<ShardSpec> byCompany =
        Comparator.comparingLong(shard -> onLoop(shard.nodes().getFirst(), shard) - work(shard));
    for (ShardSpec shard : free().stream().sorted(byCompany.reversed()).toList()) {
      int first = shard.nodes().getFirst();
      int least =
          shard.nodes().stream()
              .filter(state::mayLead)
              .min(Comparator.comparingLong(node -> leading[node]))
              .orElse(first);
      if (least != first
          && (state.nodes().get(first).leadsNothing() || relieves(first, least, shard))) {
        List<Integer> next = new ArrayList<>(shard.nodes());
        Collections.swap(next, 0, next.indexOf(least));
        issue(new Order(shard.id(), shard.epoch(), next));
      }
    }
  }

  /**
   * A loop is one thread, so two leaders on it can be worse than a hot host. Heat alone therefore
   * moves a leader only to a loop that stays less busy than the busiest on the host that it leaves.
   */
  private boolean relieves(int from, int to, ShardSpec shard) {
    return evens(leading[from] - leading[to], work(shard))
        && (evens(leadingWidth[from] - leadingWidth[to], width(shard))
            || evens(Collections.max(slots(from).values()) - onLoop(to, shard), work(shard)));
  }

  private long onLoop(int node, ShardSpec shard) {
    return slots(node).getOrDefault(shard.slot(), 0L);
  }

  private Map<Integer, Long> slots(int node) {
    return leadingBySlot.computeIfAbsent(node, absent -> new TreeMap<>());
  }

  /** Whether handing a weight across a gap in load narrows it by enough to be worth the work. */
  private static boolean evens(long gap, long weight) {
    return 4 * gap > 5 * weight;
  }

  private void move(ShardSpec shard, int leaver, int newcomer) {
    if (allowance > 0 && idle(newcomer) && idle(source(shard))) {
      issue(moving(shard, leaver, newcomer));
    }
  }

  private static Order moving(ShardSpec shard, int leaver, int newcomer) {
    List<Integer> next = new ArrayList<>(shard.nodes());
    next.set(next.indexOf(leaver), newcomer);
    return new Order(shard.id(), shard.epoch(), next);
  }

  private void issue(Order order) {
    if (!ordered.contains(order.shard())
        && state.allows(order)
        && !state.givenUp().contains(order)) {
      fresh.add(order);
      count(order);
    }
  }

  private void count(Order order) {
    ShardSpec shard = state.topology().shardOf(order.shard());
    ordered.add(shard.id());
    if (order.splits()) {
      shardCount++;
      allowance--;
      shard.nodes().forEach(node -> tasks[node]++);
      return;
    }
    weigh(shard, shard.nodes(), -1);
    weigh(shard, order.nodes(), 1);
    for (int node : order.nodes()) {
      if (!shard.nodes().contains(node)) {
        allowance--;
        tasks[node]++;
        tasks[source(shard)]++;
      }
    }
  }

  private void weigh(ShardSpec shard, List<Integer> nodes, int sign) {
    leading[nodes.getFirst()] += sign * work(shard);
    leadingWidth[nodes.getFirst()] += sign * width(shard);
    slots(nodes.getFirst()).merge(shard.slot(), sign * work(shard), Long::sum);
    nodes.forEach(node -> held[node] += sign * width(shard));
  }

  private long work(ShardSpec shard) {
    return width(shard) * state.heats().getOrDefault(shard.id(), 1);
  }

  /** The node that most likely leads the shard, and so sends the copy. */
  private int source(ShardSpec shard) {
    int first = shard.nodes().getFirst();
    return state.live().contains(first) ? first : shard.nodes().get(1);
  }

  private boolean idle(int node) {
    return tasks[node] < TASKS_PER_NODE;
  }

  /** The shards that have a leader and no order. */
  private List<ShardSpec> free() {
    return state.topology().shards().stream()
        .filter(shard -> state.led().contains(shard.id()) && !ordered.contains(shard.id()))
        .filter(shard -> shard.epoch() != ShardSpec.GUESS)
        .toList();
  }

  private static long width(ShardSpec shard) {
    return (long) shard.end() - shard.id();
  }
}
