package dev.skald.core.directory;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.Plan.Goal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Plan} whenever the cluster changes or the last has been carried out, and turns its
 * goals into a few orders at a time.
 */
final class Rebalancer {
  /** The most copies and splits that a node takes part in at once. */
  private static final int TASKS_PER_NODE = 2;

  /** How long it plans before it lets the loop go on. */
  static final long SLICE_NANOS = 2_000_000;

  private final int shardsPerNode;
  private final LongSupplier nanos;
  private final IntToDoubleFunction busy;
  private @Nullable Plan unfinished;
  private @Nullable Plan plan;
  private PendingMoves pendingMoves;
  private List<Goal> goals = new ArrayList<>();

  /** {@code busy} gives the share of a node's time that is taken now. */
  Rebalancer(
      int shardsPerNode, PendingMoves pendingMoves, LongSupplier nanos, IntToDoubleFunction busy) {
    this.busy = busy;
    this.pendingMoves = pendingMoves;
    this.shardsPerNode = shardsPerNode;
    this.nanos = nanos;
  }

  /** The orders to give now. Those {@code underWay} are by shard, and must all still be allowed. */
  List<Order> next(ClusterState state, Map<Integer, Order> underWay) {
    // New weights wait for the plan to end. They come faster than copies are made, and a part of a
    // plan may leave things worse than they were.
    boolean outdated =
        plan == null || !plan.state().with(state.topology(), state.weights()).equals(state);
    if (!outdated && unfinished == null) {
      List<Order> orders = pursue(state, underWay);
      if (!orders.isEmpty() || !underWay.isEmpty()) {
        return orders;
      }
    }
    if (unfinished == null && (plan == null || !plan.state().equals(state))) {
      unfinished =
          new Plan(
              state,
              Map.copyOf(underWay),
              pendingMoves,
              shardsPerNode,
              plan == null ? null : plan.state().weights(),
              busy);
    }
    // A plan is acted on even if it is outdated by now, or constant change would stop all repair.
    return think() ? adopt(state, underWay) : List.of();
  }

  /** Goes on with the plan that is being made, for one slice. Says whether one is ready. */
  boolean think() {
    if (unfinished == null) {
      return false;
    }
    long start = nanos.getAsLong();
    while (unfinished.step()) {
      if (nanos.getAsLong() - start >= SLICE_NANOS) {
        return false;
      }
    }
    return true;
  }

  private List<Order> adopt(ClusterState state, Map<Integer, Order> underWay) {
    plan = Objects.requireNonNull(unfinished);
    unfinished = null;
    goals = plan.goals();
    pendingMoves = plan.pendingMoves();
    return pursue(state, underWay);
  }

  /** What the next plan starts from. */
  PendingMoves pendingMoves() {
    return pendingMoves;
  }

  /** Whether its goals are those for the cluster as it now is. */
  boolean hasPlanned(ClusterState state) {
    return plan != null && plan.state().equals(state);
  }

  /** How many replicas this plan has still to copy. Another plan may follow it. */
  int copiesLeft(Topology topology) {
    return goals.stream()
        .mapToInt(g -> Draft.without(g.nodes(), topology.shardOf(g.shard().id()).nodes()).size())
        .sum();
  }

  /** How many shards this plan has still to split. */
  int splitsLeft() {
    return (int) goals.stream().filter(Goal::split).count();
  }

  private List<Order> pursue(ClusterState state, Map<Integer, Order> underWay) {
    Topology topology = state.topology();
    goals.removeIf(goal -> goal.isOver(topology.shardOf(goal.shard().id())));
    int[] tasks = new int[state.nodes().size()];
    long allowance = Math.max(2, state.live().stream().filter(state::takes).count() / 2);
    for (Order order : underWay.values()) {
      allowance -= occupy(workers(state, order), tasks);
    }
    List<Order> orders = new ArrayList<>();
    for (Goal goal : goals) {
      if (!underWay.containsKey(goal.shard().id())) {
        Order order = towards(goal, state);
        List<Integer> workers = workers(state, order);
        if ((workers.isEmpty() || allowance > 0)
            && workers.stream().allMatch(node -> tasks[node] < TASKS_PER_NODE)
            && state.allows(order)
            && !state.givenUp().contains(order)) {
          orders.add(order);
          allowance -= occupy(workers, tasks);
        }
      }
    }
    return orders;
  }

  private static int occupy(List<Integer> workers, int[] tasks) {
    workers.forEach(node -> tasks[node]++);
    return workers.isEmpty() ? 0 : 1;
  }

  /**
   * Replicas are replaced one at a time, and stay apart on the way. Missing ones go first, and all
   * at once, since a new group needs all its members. Three become five in one step where they can,
   * since four in three zones would stop with one of them.
   */
  private static Order towards(Goal goal, ClusterState state) {
    ShardSpec shard = state.topology().shardOf(goal.shard().id());
    List<Integer> nodes = shard.nodes();
    List<Integer> newcomers = Draft.without(goal.nodes(), nodes);
    if (newcomers.isEmpty()) {
      return new Order(shard.id(), shard.epoch(), goal.isAt(nodes) ? List.of() : goal.nodes());
    }
    List<Integer> leavers =
        state.missingFirst(shard, Draft.without(nodes.reversed(), goal.nodes()));
    long missing = leavers.stream().filter(node -> state.missing(shard, node)).count();
    List<List<Integer>> steps = new ArrayList<>();
    if (missing == 0 && nodes.size() < goal.nodes().size()) {
      for (int one : newcomers) {
        List<Integer> grown = Draft.adding(nodes, one);
        if (grown.size() == goal.nodes().size() || !state.growsInOneStep()) {
          steps.add(grown);
        } else {
          Draft.without(newcomers, grown).forEach(other -> steps.add(Draft.adding(grown, other)));
        }
      }
    } else {
      List<Integer> staying =
          Math.min(missing, shard.spareMembers()) > 1
              ? Draft.without(nodes, leavers.subList(1, 2))
              : nodes;
      for (int leaver : missing == 0 ? leavers : leavers.subList(0, 1)) {
        newcomers.forEach(newcomer -> steps.add(Draft.replacing(staying, leaver, newcomer)));
      }
    }
    List<Integer> next = Collections.min(steps, Comparator.comparingInt(state::clashes));
    Collections.swap(next, 0, Math.max(0, next.indexOf(goal.nodes().getFirst())));
    return new Order(shard.id(), shard.epoch(), next);
  }

  /** The nodes that the order keeps busy. A copy is sent by whoever most likely leads. */
  private static List<Integer> workers(ClusterState state, Order order) {
    List<Integer> nodes = state.topology().shardOf(order.shard()).nodes();
    if (order.splits()) {
      return nodes;
    }
    List<Integer> workers = Draft.without(order.nodes(), nodes);
    if (!workers.isEmpty()) {
      workers.add(
          nodes.stream().filter(state.live()::contains).findFirst().orElse(nodes.getLast()));
    }
    return workers;
  }
}
