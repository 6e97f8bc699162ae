package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * A placement of shards that a {@link Plan} is working on, and what each change to it would cost.
 */
final class Draft {
  // How much an uneven share of copies, or of a node's leaders among its loops, counts beside an
  // uneven share of leading.
  private static final double HOLDING = 0.5;
  private static final double LOOPS = 0.2;

  // What a change must gain, for each unit of the shard's weight. These keep noise from moving it.
  private static final double PRICE_OF_HANDOVER = 0.03;
  private static final double PRICE_OF_COPY = 0.01;
  private static final double PRICE_OF_NEW_PAIR = 0.01;

  // The least and the most data that a move leaves on a node, as multiples of its fair share.
  private static final double EMPTIEST = 0.5;
  private static final double FULLEST = 1.5;

  /** A fair share that is this close to the mean counts as the mean. */
  private static final double NEARLY_EQUAL = 0.3;

  /**
   * Each copy's part of a weight is a multiple of this, so that sums are exact, and an undone
   * change leaves no trace.
   */
  private static final double GRAIN = 0x1p-20;

  /** A shard, and where the draft has it, the preferred leader first. */
  static final class Shard {
    final ShardSpec spec;

    /** Its work, where 1 is the mean of what the nodes lead. */
    final double weight;

    boolean movable;
    List<Integer> nodes;

    private Shard(ShardSpec spec, double weight, boolean movable, List<Integer> nodes) {
      this.spec = spec;
      this.weight = weight;
      this.movable = movable;
      this.nodes = nodes;
    }

    /** What prices are multiplied by. A change to the directory's shard halts it for seconds. */
    private double disruption() {
      return spec.id() == Directory.SHARD ? 2 * weight : weight;
    }
  }

  /** A place for a shard. A negative cost is a gain. */
  record Change(Shard shard, List<Integer> nodes, double cost) {}

  private final ClusterState state;
  private final List<Shard> shards = new ArrayList<>();
  private final List<List<Shard>> byNode = new ArrayList<>();
  private final double[] leading;
  private final double[] holding;
  private final double[][] leadingByLoop;

  // By node, the least and the most of all hashes that it holds on the way to this draft, in
  // whatever order the moves are made.
  private final double[] least;
  private final double[] most;
  private final double meanShare;

  /** By node, what its zone lets it hold, as a multiple of the mean. */
  private final double[] fair;

  Draft(ClusterState state, int loops) {
    this.state = state;
    state.nodes().forEach(node -> byNode.add(new ArrayList<>()));
    leading = new double[byNode.size()];
    holding = new double[byNode.size()];
    leadingByLoop = new double[byNode.size()][loops];
    least = new double[byNode.size()];
    most = new double[byNode.size()];
    List<String> members = state.members().stream().map(NodeSpec::zone).toList();
    meanShare = (double) state.copies() / members.size();
    Map<String, Double> byZone = Zones.of(members, state.copies()).fairShares();
    // A nearly equal zone counts as equal, or each new node would move every other's mark.
    fair =
        state.nodes().stream()
            .mapToDouble(node -> byZone.getOrDefault(node.zone(), 1.0))
            .map(share -> Math.abs(share - 1) < NEARLY_EQUAL ? 1 : Math.max(GRAIN, share))
            .toArray();
  }

  void add(ShardSpec spec, double weight, boolean movable, List<Integer> nodes) {
    double grain = state.copies() * GRAIN;
    shards.add(new Shard(spec, Math.ceil(weight / grain) * grain, movable, nodes));
    spec.nodes().forEach(node -> most[node] += spec.share());
    enter(shards.getLast());
  }

  List<Shard> shards() {
    return shards;
  }

  List<Shard> on(int node) {
    return byNode.get(node);
  }

  List<Shard> ledBy(int node) {
    return on(node).stream().filter(shard -> shard.nodes.getFirst() == node).toList();
  }

  /** The weight that the node leads. */
  double leading(int node) {
    return leading[node];
  }

  /** What the shard's loop leads if this node leads the shard, where 1 is the mean of loops. */
  double leadingOnLoopWith(Shard shard, int node) {
    double added = shard.nodes.getFirst() == node ? 0 : shard.weight;
    return (leadingByLoop[node][loopOf(shard)] + added) * leadingByLoop[node].length;
  }

  /** The weight that it holds, divided by the number of copies and by its fair share. */
  double holding(int node) {
    return holding[node] / fair[node];
  }

  /** A limit on replicas that holds for a usual node, raised if this one's zone is small. */
  double scaled(int replicas, int node) {
    return replicas * Math.max(1, fair[node]);
  }

  /** Whether the shard can go there without draining a node or piling data on one. */
  boolean fits(Shard shard, List<Integer> nodes) {
    ShardSpec spec = shard.spec;
    return without(shard.nodes, nodes).stream()
            .allMatch(
                n -> !spec.isOn(n) || least[n] - spec.share() >= EMPTIEST * meanShare * fair[n])
        && without(nodes, shard.nodes).stream().allMatch(node -> hasRoom(node, shard));
  }

  /** An empty node has room for a shard of any size. */
  boolean hasRoom(int node, Shard shard) {
    double share = shard.spec.share();
    return shard.spec.isOn(node)
        || most[node] + share <= Math.max(share, FULLEST * meanShare * fair[node]);
  }

  void place(Shard shard, List<Integer> nodes) {
    count(shard, -1);
    shard.nodes.forEach(node -> on(node).remove(shard));
    shard.nodes = nodes;
    enter(shard);
  }

  private void enter(Shard shard) {
    count(shard, 1);
    shard.nodes.forEach(node -> on(node).add(shard));
  }

  private void count(Shard shard, int sign) {
    double weight = sign * shard.weight;
    leading[shard.nodes.getFirst()] += weight;
    leadingByLoop[shard.nodes.getFirst()][loopOf(shard)] += weight;
    for (int node : shard.nodes) {
      holding[node] += weight / state.copies();
      double[] bound = shard.spec.isOn(node) ? least : most;
      bound[node] += sign * shard.spec.share();
    }
  }

  int loopOf(Shard shard) {
    return shard.spec.slot() % leadingByLoop[0].length;
  }

  /**
   * The shard on these nodes, under the best of those that may lead, or else under the first of
   * those that are nearest home.
   */
  Change bestLed(Shard shard, List<Integer> nodes) {
    int best = 0;
    for (int i = 1; i < nodes.size(); i++) {
      best = state.isNearerHome(nodes.get(i), nodes.get(best)) ? i : best;
    }
    double cheapest = Double.MAX_VALUE;
    for (int i = 0; i < nodes.size(); i++) {
      double cost = costOfLeader(shard, nodes.get(i), shard.disruption());
      if (cost < cheapest && state.mayLead(nodes.get(i))) {
        best = i;
        cheapest = cost;
      }
    }
    return led(shard, nodes, nodes.get(best));
  }

  /** Its cost is the change in the sum of the squares of all loads, plus its price. */
  Change led(Shard shard, List<Integer> nodes, int leader) {
    return led(shard, nodes, leader, shard.disruption());
  }

  /** The shard in another's place. Its price is low, since noise alone never leads to a trade. */
  Change traded(Shard shard, List<Integer> place) {
    return led(shard, place, place.getFirst(), shard.disruption() / 10);
  }

  private Change led(Shard shard, List<Integer> nodes, int leader, double disruption) {
    double cost = costOfLeader(shard, leader, disruption);
    double part = shard.weight / state.copies();
    for (int node : shard.nodes) {
      cost += nodes.contains(node) ? 0 : HOLDING * part * (part - 2 * holding[node]);
    }
    for (int node : nodes) {
      if (!shard.nodes.contains(node)) {
        cost += HOLDING * part * (part + 2 * holding[node]);
        cost += disruption * (PRICE_OF_COPY + PRICE_OF_NEW_PAIR * strangers(node, nodes));
      }
    }
    List<Integer> next = new ArrayList<>(nodes);
    Collections.swap(next, 0, next.indexOf(leader));
    return new Change(shard, next, cost);
  }

  private double costOfLeader(Shard shard, int to, double disruption) {
    int from = shard.nodes.getFirst();
    double[] loopsFrom = leadingByLoop[from];
    double hosts = leading[to] - leading[from] + shard.weight;
    double loops = leadingByLoop[to][loopOf(shard)] - loopsFrom[loopOf(shard)] + shard.weight;
    return from == to
        ? 0
        : 2 * shard.weight * (hosts + LOOPS * loops) + disruption * PRICE_OF_HANDOVER;
  }

  /** How many of {@code nodes} share no shard with {@code node} yet. */
  private int strangers(int node, List<Integer> nodes) {
    int strangers = 0;
    for (Integer peer : nodes) {
      boolean known = peer == node;
      for (int i = 0; !known && i < on(node).size(); i++) {
        known = on(node).get(i).nodes.contains(peer);
      }
      strangers += known ? 0 : 1;
    }
    return strangers;
  }

  static List<Integer> replacing(List<Integer> nodes, int leaver, int newcomer) {
    List<Integer> next = new ArrayList<>(nodes);
    next.set(next.indexOf(leaver), newcomer);
    return next;
  }

  static List<Integer> adding(List<Integer> nodes, int newcomer) {
    List<Integer> next = new ArrayList<>(nodes);
    next.add(newcomer);
    return next;
  }

  /** Those of {@code nodes} that are not among {@code others}. */
  static List<Integer> without(List<Integer> nodes, List<Integer> others) {
    List<Integer> rest = new ArrayList<>(nodes);
    rest.removeAll(others);
    return rest;
  }
}
