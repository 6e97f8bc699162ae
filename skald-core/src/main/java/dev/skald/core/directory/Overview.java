package dev.skald.core.directory;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.NodeSpec.State;
import dev.skald.core.cluster.Relief;
import dev.skald.core.cluster.ShardSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * The directory's answer to an operator.
 *
 * @param settled whether it is {@code idle}, and no shard is exposed
 * @param idle whether every shard has a leader, no node has still to be emptied, and nothing more
 *     can be improved for now
 * @param exposedShards how many lack a working copy, or have more in a zone than they need to
 * @param rebuildsHeld whether so many nodes are silent that none is rebuilt unasked
 * @param crowdedShards how many would stop with one machine, one rack or one zone
 * @param movesLeft how many replicas the present plan has still to copy, or drains to move if that
 *     is more
 * @param splitsLeft likewise, how many shards it has still to split
 * @param replicas how many copies each shard should have, or 0 if a node of 0.5.0 answers
 * @param resizing how many shards have another number
 * @param home the zones that should lead, in order
 */
public record Overview(
    boolean settled,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean idle,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int exposedShards,
    boolean rebuildsHeld,
    int shards,
    int crowdedShards,
    int movesLeft,
    int splitsLeft,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int replicas,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int resizing,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> home,
    List<Node> nodes,
    List<Order> orders) {

  /**
   * One node, in order of id.
   *
   * @param router false if the answer of a node of 0.5.0 leaves it out
   * @param leads how many shards it has just reported that it leads
   * @param passedOver whether it has lately failed to take a copy, or to keep one
   * @param share the fraction of all hashes of which it holds a copy
   * @param load the work that it is meant to lead, as a multiple of the mean, or 0 if it is silent
   * @param waitsFor why it can't be emptied or removed just now, as a sentence, or ""
   * @param relief why others lead or hold its shards, as a sentence, or ""
   */
  public record Node(
      int id,
      String name,
      String peer,
      String http,
      String machine,
      String zone,
      String rack,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean router,
      String state,
      boolean alive,
      int replicas,
      int leads,
      boolean leadsNothing,
      boolean passedOver,
      double share,
      double load,
      String waitsFor,
      @JsonSetter(nulls = Nulls.AS_EMPTY) String relief) {
    /** One that is about to be added. */
    public static Node joining(
        int id,
        String name,
        String peer,
        String http,
        String machine,
        String zone,
        String rack,
        boolean router) {
      return new Node(
          id, name, peer, http, machine, zone, rack, router, "joining", false, 0, 0, false, false,
          0, 0, "", "");
    }
  }

  private static final Set<State> EMPTYING = Set.of(State.DRAINING, State.LEAVING, State.ABSENT);

  private static final Set<State> SILENT = Set.of(State.JOINING, State.ABSENT, State.REMOVED);

  static Overview of(
      ClusterState state,
      IntUnaryOperator leaderOf,
      List<Order> orders,
      Rebalancer rebalancer,
      Weights measured,
      boolean planning,
      IntPredicate awaited,
      Function<ShardSpec, List<Integer>> idle) {
    Set<Integer> alive = new HashSet<>(state.live());
    state.nodes().stream()
        .filter(node -> !SILENT.contains(node.state()) && awaited.test(node.id()))
        .forEach(node -> alive.add(node.id()));
    List<ShardSpec> shards = state.topology().shards();
    List<List<ShardSpec>> held = new ArrayList<>();
    state.nodes().forEach(node -> held.add(new ArrayList<>()));
    shards.forEach(shard -> shard.nodes().forEach(node -> held.get(node).add(shard)));
    double[] loads = state.leading(measured);
    Map<Integer, Integer> leads = new HashMap<>();
    state.led().forEach(shard -> leads.merge(leaderOf.applyAsInt(shard), 1, Integer::sum));
    // A drain may take several plans, and there is none between them.
    int toEmpty =
        state.nodes().stream()
            .filter(n -> EMPTYING.contains(n.state()))
            .mapToInt(n -> held.get(n.id()).size())
            .sum();
    int movesLeft = Math.max(toEmpty, rebalancer.copiesLeft(state.topology()));
    boolean done =
        rebalancer.hasPlanned(state)
            && orders.isEmpty()
            && state.givenUp().isEmpty()
            && state.led().size() == shards.size()
            && state.live().stream().noneMatch(n -> state.nodes().get(n).state() == State.JOINING)
            && state.nodes().stream()
                .allMatch(n -> !EMPTYING.contains(n.state()) || held.get(n.id()).isEmpty());
    int leastExcess = state.leastExcess();
    int exposed =
        (int)
            shards.stream()
                .filter(
                    shard ->
                        shard.nodes().size() < state.copies()
                            || !alive.containsAll(shard.nodes())
                            || !idle.apply(shard).isEmpty()
                            || state.excess(shard.nodes()) > leastExcess)
                .count();
    return new Overview(
        done && exposed == 0,
        done,
        exposed,
        planning && state.massLoss(),
        shards.size(),
        (int) shards.stream().filter(state::crowded).count(),
        movesLeft,
        rebalancer.splitsLeft(),
        state.copies(),
        (int) shards.stream().filter(shard -> shard.nodes().size() != state.copies()).count(),
        state.nodes().stream()
            .filter(node -> node.home() > 0)
            .sorted(Comparator.comparingInt(NodeSpec::home))
            .map(NodeSpec::zone)
            .distinct()
            .toList(),
        state.nodes().stream()
            .map(n -> describe(n, state, alive, held.get(n.id()), leads, loads, idle))
            .toList(),
        orders);
  }

  private static Node describe(
      NodeSpec node,
      ClusterState state,
      Set<Integer> alive,
      List<ShardSpec> held,
      Map<Integer, Integer> leads,
      double[] loads,
      Function<ShardSpec, List<Integer>> idle) {
    return new Node(
        node.id(),
        node.name(),
        node.peer(),
        node.http(),
        node.machine(),
        node.zone(),
        node.rack(),
        node.router(),
        node.state().name().toLowerCase(Locale.ROOT),
        alive.contains(node.id()),
        held.size(),
        leads.getOrDefault(node.id(), 0),
        node.leadsNothing(),
        state.passedOver().contains(node.id()),
        held.stream().mapToDouble(ShardSpec::share).sum(),
        state.live().contains(node.id()) ? loads[node.id()] : 0,
        EMPTYING.contains(node.state()) ? waitsFor(node, state, alive, held, idle) : "",
        reasonFor(node));
  }

  /** Why others lead or hold the node's shards, or "" if they don't. */
  static String reasonFor(NodeSpec node) {
    Relief relief = node.relief();
    String cause =
        relief.speedPercent() == 0
            ? "%s was much slower than its partners, which could not lead for it too."
                .formatted(node.name())
            : "%s fell behind, at %d%% of the typical node's speed."
                .formatted(node.name(), relief.speedPercent());
    return switch (relief.stage()) {
      case RESTING -> cause + " Others lead its shards for now.";
      case ON_TRIAL -> cause + " It now leads again, on trial.";
      case OVER -> "";
    };
  }

  private static String waitsFor(
      NodeSpec node,
      ClusterState state,
      Set<Integer> alive,
      List<ShardSpec> held,
      Function<ShardSpec, List<Integer>> idle) {
    int leastExcess = state.leastExcess();
    for (ShardSpec shard : held) {
      if (!state.led().contains(shard.id())) {
        return "Shard %s has no leader.".formatted(shard.id());
      }
      for (int peer : shard.nodes()) {
        boolean goesToo =
            shard.spareMembers() > 1 && EMPTYING.contains(state.nodes().get(peer).state());
        if (peer != node.id() && !alive.contains(peer) && !goesToo) {
          return "%s, which also holds shard %s, is silent."
              .formatted(state.nodes().get(peer).name(), shard.id());
        }
        if (peer != node.id() && idle.apply(shard).contains(peer) && !goesToo) {
          return "%s, which also holds shard %s, does not keep up with it. Check its disk."
              .formatted(state.nodes().get(peer).name(), shard.id());
        }
      }
      if (state.live().stream().noneMatch(n -> state.takes(n) && !shard.nodes().contains(n))) {
        return "No other live, active node can take shard %s.".formatted(shard.id());
      }
      if (state.givenUp().stream().anyMatch(order -> order.shard() == shard.id())) {
        return "A copy of shard %s got nowhere, and will be tried again.".formatted(shard.id());
      }
      if (!state.missing(shard, node.id())
          && state.live().stream()
              .filter(n -> state.takes(n) && !shard.isOn(n))
              .allMatch(
                  n ->
                      state.exposes(
                          shard.nodes(),
                          Draft.replacing(shard.nodes(), node.id(), n),
                          leastExcess))) {
        return "Shard %s waits for a silent node, since any other would crowd a zone."
            .formatted(shard.id());
      }
    }
    if (node.router()) {
      return node.state() == State.LEAVING ? "Its traffic has a few seconds to move." : "";
    }
    return held.isEmpty() && node.state() == State.LEAVING
        ? "Every shard's leader has to confirm that it holds nothing."
        : "";
  }
}
