package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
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
 * @param weights how much work each shard is taken to do
 * @param cutOff by shard, the members that its leader has found idle for so long that they are
 *     replaced
 * @param givenUp the orders that have lately got nowhere, and are not repeated yet
 * @param passedOver the nodes that those were to give a copy, and those in {@link Probations},
 *     which get one only as a last resort
 * @param copies how many replicas each shard should have
 * @param growsInOneStep whether every leader takes an order with two newcomers, as from format 7
 * @param home the least {@link NodeSpec#remoteness} of the nodes that could lead
 */
record ClusterState(
    Topology topology,
    List<NodeSpec> nodes,
    Set<Integer> live,
    Set<Integer> dead,
    Set<Integer> led,
    Weights weights,
    Map<Integer, Set<Integer>> cutOff,
    Set<Order> givenUp,
    Set<Integer> passedOver,
    int copies,
    boolean growsInOneStep,
    int home) {

  ClusterState(
      Topology topology,
      List<NodeSpec> nodes,
      Set<Integer> live,
      Set<Integer> dead,
      Set<Integer> led,
      Weights weights,
      Map<Integer, Set<Integer>> cutOff,
      Set<Order> givenUp,
      Set<Integer> passedOver,
      int copies,
      boolean growsInOneStep) {
    this(
        topology,
        nodes,
        live,
        dead,
        led,
        weights,
        cutOff,
        givenUp,
        passedOver,
        copies,
        growsInOneStep,
        nodes.stream()
            .filter(
                node -> node.takesReplicas() && !node.leadsNothing() && !dead.contains(node.id()))
            .mapToInt(NodeSpec::remoteness)
            .min()
            .orElse(Integer.MAX_VALUE));
  }

  /** More than this share of the nodes silent at once is an outage, not a failed machine. */
  private static final int MASS_LOSS_DIVISOR = 5;

  // Each outweighs all ten pairs of five replicas sharing the next.
  private static final int SAME_MACHINE = 121;
  private static final int SAME_RACK = 11;
  private static final int SAME_ZONE = 1;

  // A copy more than the shard can lose outweighs all pairs, and each outweighs four of the next.
  private static final int EXCESS_IN_RACK = 11 * SAME_MACHINE + 11;
  private static final int EXCESS_ON_MACHINE = 5 * EXCESS_IN_RACK;
  private static final int EXCESS_IN_ZONE = 5 * EXCESS_ON_MACHINE;

  /** The same, but for where the shards are and what they weigh. */
  ClusterState with(Topology other, Weights weighed) {
    return new ClusterState(
        other,
        nodes,
        live,
        dead,
        led,
        weighed,
        cutOff,
        givenUp,
        passedOver,
        copies,
        growsInOneStep,
        home);
  }

  /** Whether {@code node} may be given replicas. */
  boolean takes(int node) {
    return live.contains(node) && nodes.get(node).takesReplicas();
  }

  /** Whether it may, and has lately neither failed to take or keep one nor been too slow. */
  boolean proven(int node) {
    return takes(node) && !passedOver.contains(node) && !nodes.get(node).relief().underWay();
  }

  /** Whether {@code node} has lost its copy of this shard, or has lately failed to take one. */
  boolean failed(ShardSpec shard, int node) {
    return lost(shard, node)
        || (passedOver.contains(node)
            && givenUp.stream().anyMatch(o -> o.shard() == shard.id() && o.nodes().contains(node)));
  }

  /** Whether {@code node} may be made a shard's preferred leader. */
  boolean mayLead(int node) {
    return takes(node) && meantToLead(node);
  }

  /** Whether {@code node} is in the first home that is up, and is not barred. */
  boolean meantToLead(int node) {
    return meantToLeadOnceRested(node) && !nodes.get(node).relief().resting();
  }

  boolean meantToLeadOnceRested(int node) {
    return !nodes.get(node).leadsNothing() && nodes.get(node).remoteness() <= home;
  }

  /** Whether {@code node} could lead, and would take a shard from {@code other} by its zone. */
  boolean isNearerHome(int node, int other) {
    return takes(node)
        && !nodes.get(node).barred()
        && nodes.get(node).remoteness() < nodes.get(other).remoteness();
  }

  /** Whether a shard on these nodes has one that rests or is on trial. */
  boolean isLent(List<Integer> holders) {
    return holders.stream().anyMatch(node -> nodes.get(node).relief().underWay());
  }

  /** Whether the replica of {@code shard} on {@code node} has been silent for too long. */
  boolean lost(ShardSpec shard, int node) {
    return dead.contains(node) || cutOff.getOrDefault(shard.id(), Set.of()).contains(node);
  }

  /** Whether it has, or its node is silent just now. */
  boolean missing(ShardSpec shard, int node) {
    return !live.contains(node) || lost(shard, node);
  }

  /** Whether {@code node} is silent, and has left the shard to nodes that all rest. */
  boolean strands(ShardSpec shard, int node) {
    return !live.contains(node)
        && !nodes.get(node).relief().resting()
        && shard.nodes().stream().allMatch(n -> n == node || nodes.get(n).relief().resting());
  }

  /** Some of the shard's nodes, in the order in which to replace them. */
  List<Integer> missingFirst(ShardSpec shard, List<Integer> some) {
    List<Integer> sorted = new ArrayList<>(some);
    sorted.sort(Comparator.comparing(node -> !missing(shard, node)));
    return sorted;
  }

  /** By node, the work that it is meant to lead, as a multiple of the mean. */
  double[] leading(Weights by) {
    long leaders =
        nodes.stream()
            .filter(n -> n.takesReplicas() && meantToLead(n.id()) && !dead.contains(n.id()))
            .count();
    double[] leading = new double[nodes.size()];
    topology.shards().forEach(shard -> leading[shard.nodes().getFirst()] += by.of(shard) * leaders);
    return leading;
  }

  /**
   * Whether so many nodes with replicas are silent that rebuilding them would do more harm than
   * waiting.
   */
  boolean massLoss() {
    return silentHolders().size() > lossesBorne();
  }

  List<Integer> silentHolders() {
    BitSet holders = holders();
    return nodes.stream()
        .filter(node -> node.takesReplicas() && !live.contains(node.id()) && holders.get(node.id()))
        .map(NodeSpec::id)
        .toList();
  }

  /** How many may be silent at once, before that is an outage. */
  int lossesBorne() {
    int active = (int) nodes.stream().filter(NodeSpec::takesReplicas).count();
    // Groups of five that are to shrink still bear two deaths.
    return Math.max(Math.max(copies, topology.copies()) / 2, active / MASS_LOSS_DIVISOR);
  }

  /** The nodes that hold any replica. */
  BitSet holders() {
    BitSet holders = new BitSet();
    topology.shards().forEach(shard -> shard.nodes().forEach(holders::set));
    return holders;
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

  /**
   * How badly replicas on these nodes would share their fate, or 0 if they would not. Their excess
   * in zones comes before all else.
   */
  int clashes(List<Integer> holders) {
    int limit = holders.size() - ShardSpec.quorumOf(holders.size());
    int clashes = 0;
    for (int i = 1; i < holders.size(); i++) {
      clashes += clashesWith(holders.get(i), holders.subList(0, i), Math.max(1, limit));
    }
    return clashes;
  }

  /**
   * What {@code node} adds to the {@link #clashes} of others, in a group that can lose {@code
   * limit}. Racks in different zones may have one name.
   */
  int clashesWith(int node, List<Integer> others, int limit) {
    NodeSpec one = nodes.get(node);
    int inZone = 0;
    int inRack = 0;
    int onMachine = 0;
    for (int peer : others) {
      NodeSpec other = nodes.get(peer);
      if (one.zone().equals(other.zone())) {
        inZone += one.zone().isEmpty() ? 0 : 1;
        inRack += !one.rack().isEmpty() && one.rack().equals(other.rack()) ? 1 : 0;
      }
      onMachine += one.machine().equals(other.machine()) ? 1 : 0;
    }
    return (inZone < limit ? 0 : EXCESS_IN_ZONE)
        + (onMachine < limit ? 0 : EXCESS_ON_MACHINE)
        + (inRack < limit ? 0 : EXCESS_IN_RACK)
        + onMachine * SAME_MACHINE
        + inRack * SAME_RACK
        + inZone * SAME_ZONE;
  }

  /** The excess in {@link Zones} that is part of so many {@link #clashes}. */
  static int excessIn(int clashes) {
    return clashes / EXCESS_IN_ZONE;
  }

  /** The excess in {@link Zones} of replicas on these nodes. */
  int excess(List<Integer> holders) {
    return excessIn(clashes(holders));
  }

  /** The least excess of any layout on the {@link #members}, who may be silent just now. */
  int leastExcess() {
    return Zones.of(members().stream().map(NodeSpec::zone).toList(), copies).leastExcess();
  }

  /** Whether a move adds to a shard's excess, beyond the {@link #leastExcess}. */
  boolean exposes(List<Integer> from, List<Integer> to, int leastExcess) {
    int excess = excess(to);
    return excess > leastExcess && excess > excess(from);
  }

  /** Whether one machine, rack or zone has more of the shard's replicas than it can do without. */
  boolean crowded(ShardSpec shard) {
    return clashes(shard.nodes()) >= EXCESS_IN_RACK;
  }

  /** The nodes that are to hold replicas. In an outage, that includes the dead. */
  List<NodeSpec> members() {
    boolean outage = massLoss();
    return nodes.stream()
        .filter(node -> node.takesReplicas() && (outage || !dead.contains(node.id())))
        .toList();
  }
}
