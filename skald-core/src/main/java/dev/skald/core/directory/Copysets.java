package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Divides the nodes into copysets, with a node for each replica of a shard, each as far apart as
 * the cluster allows. A shard keeps to one copyset and the spares that are left over, so few sets
 * of deaths cost any shard its majority. It keeps the earlier copysets where it can, and then joins
 * the nodes that share the most data.
 *
 * <p>Every copyset has the least excess in {@link Zones} that any layout allows, whatever that
 * costs in balance. Machines and racks come second.
 */
final class Copysets {
  private static final int NONE = -1;

  private final ClusterState state;
  private final int size;
  private final List<List<Integer>> all = new ArrayList<>();
  private final Set<Integer> spares = new LinkedHashSet<>();
  private final int[] copysetOf;

  /**
   * The sets of nodes that may be kept as copysets, each with the share of the data that it holds.
   */
  private final Map<List<Integer>, Double> existing = new LinkedHashMap<>();

  /** By node, the share of the data that it has in common with each other. */
  private final List<Map<Integer, Double>> common = new ArrayList<>();

  /** By node, the spares of its zone, of its rack and of its machine. */
  private final Map<Integer, List<Set<Integer>>> neighbours = new HashMap<>();

  private final Map<List<String>, Set<Integer>> sparesByDomain = new HashMap<>();
  private final FailureDomains failureDomains;

  /** The domains that are so large that each copyset can have only one node from outside. */
  private final List<FailureDomains.Domain> dominant = new ArrayList<>();

  /** The nodes of each copyset in which one is being relieved. */
  private final BitSet hosting = new BitSet();

  private final Zones memberZones;
  private final Zones spareZones;

  /** Whether copysets take as few nodes as they can from the zones that limit their number. */
  private boolean thrifty;

  private int tolerance = NONE;

  /** Prefers the {@code earlier} copysets to any others. */
  Copysets(ClusterState state, List<List<Integer>> earlier) {
    this.state = state;
    size = state.copies();
    failureDomains = new FailureDomains(size);
    memberZones = new Zones(size);
    spareZones = new Zones(size);
    copysetOf = new int[state.nodes().size()];
    Arrays.fill(copysetOf, NONE);
    state.nodes().forEach(node -> common.add(new HashMap<>()));
    earlier.forEach(copyset -> existing.put(copyset, 1.0));
  }

  /** Takes a node that is to hold replicas. */
  void enrol(int member) {
    failureDomains.add(state.nodes().get(member));
    memberZones.count(state.nodes().get(member).zone(), 1);
    makeSpare(member);
  }

  private void makeSpare(int member) {
    NodeSpec node = state.nodes().get(member);
    List<Set<Integer>> domains = new ArrayList<>();
    for (List<String> domain :
        List.of(
            List.of(node.zone()),
            List.of(node.zone(), node.rack()),
            List.of(node.zone(), node.rack(), node.machine()))) {
      domains.add(sparesByDomain.computeIfAbsent(domain, absent -> new LinkedHashSet<>()));
      domains.getLast().add(member);
    }
    neighbours.put(member, domains);
    if (spares.add(member)) {
      spareZones.count(node.zone(), 1);
    }
  }

  /** Takes note of where a shard is. */
  void observe(ShardSpec shard, List<Integer> nodes) {
    existing.merge(nodes.stream().sorted().toList(), shard.share(), Double::sum);
    for (int node : nodes) {
      nodes.forEach(peer -> common.get(node).merge(peer, shard.share(), Double::sum));
    }
  }

  /**
   * Forms one more copyset, or says that it is done. It accepts worse separation only while most
   * nodes are spare, since a zone with so few nodes would give each over twice its share. It begins
   * again if that would leave a copyset within one domain, or if it has used up a zone too soon.
   */
  boolean formNext() {
    if (spares.size() < size) {
      return false;
    }
    List<Integer> copyset = new ArrayList<>();
    while (copyset.size() < size) {
      copyset.add(bestToJoin(copyset));
    }
    int leastExcess = memberZones.leastExcess();
    if (state.excess(copyset) > leastExcess) {
      if (thrifty || all.size() == memberZones.copysets(leastExcess)) {
        return false;
      }
      thrifty = true;
      disband();
      return true;
    }
    boolean mostAreSpare = spares.size() > size * all.size();
    FailureDomains.Domain confining = failureDomains.confining(copyset);
    if (confining != null) {
      if (!mostAreSpare || dominant.contains(confining)) {
        return false;
      }
      dominant.add(confining);
      disband();
    } else if (state.clashes(copyset) <= tolerance) {
      form(copyset);
    } else if (mostAreSpare) {
      // The search is greedy, and must not undercut what an earlier plan has found.
      tolerance =
          existing.keySet().stream()
              .filter(this::mayKeep)
              .mapToInt(state::clashes)
              .reduce(state.clashes(copyset), Math::min);
      keepExisting();
    } else {
      return false;
    }
    return true;
  }

  private void disband() {
    spares.forEach(spare -> spareZones.count(state.nodes().get(spare).zone(), -1));
    spares.clear();
    neighbours.keySet().stream().sorted().toList().forEach(this::makeSpare);
    all.clear();
    hosting.clear();
    Arrays.fill(copysetOf, NONE);
    tolerance = NONE;
  }

  private boolean mayKeep(List<Integer> nodes) {
    return nodes.size() == size
        && spares.containsAll(nodes)
        && state.excess(nodes) == memberZones.leastExcess()
        && failureDomains.confining(nodes) == null
        && dominant.stream().allMatch(domain -> failureDomains.outside(domain, nodes) <= 1)
        && (!thrifty
            || spareZones.copysetsWithout(specsOf(nodes), state.excess(nodes))
                >= copysetsAfterNext());
  }

  /** How many the spares could form besides the next one. */
  private int copysetsAfterNext() {
    return spareZones.copysets(memberZones.leastExcess()) - 1;
  }

  private List<NodeSpec> specsOf(List<Integer> nodes) {
    return nodes.stream().map(state.nodes()::get).toList();
  }

  /** For how many dominant domains the node would be the copyset's second from outside. */
  private int waste(int node, List<Integer> copyset) {
    int waste = 0;
    for (FailureDomains.Domain domain : dominant) {
      waste +=
          failureDomains.outside(domain, List.of(node)) * failureDomains.outside(domain, copyset);
    }
    return waste;
  }

  private void keepExisting() {
    List<Map.Entry<List<Integer>, Double>> sets = new ArrayList<>(existing.entrySet());
    sets.sort(Comparator.comparingLong(set -> -rounded(set.getValue())));
    for (Map.Entry<List<Integer>, Double> set : sets) {
      if (mayKeep(set.getKey()) && state.clashes(set.getKey()) <= tolerance) {
        form(set.getKey());
      }
    }
  }

  /** Draws on the largest zone, rack and machine first, so that the fewest nodes are left over. */
  private int bestToJoin(List<Integer> copyset) {
    int best = NONE;
    long[] bestRank = {Long.MAX_VALUE};
    List<NodeSpec> taken = specsOf(copyset);
    int later = thrifty ? copysetsAfterNext() : 0;
    for (int node : spares) {
      int clashes = state.clashesWith(node, copyset, size / 2);
      double shared = 0;
      for (int member : copyset) {
        shared += common.get(member).getOrDefault(node, 0.0);
      }
      List<Set<Integer>> near = neighbours.getOrDefault(node, List.of());
      long[] rank = {
        ClusterState.excessIn(clashes),
        thrifty && spareZones.scarce(state.nodes().get(node), taken, later) ? 1 : 0,
        waste(node, copyset),
        clashes,
        -near.get(0).size(),
        -rounded(shared),
        -near.get(1).size(),
        -near.get(2).size()
      };
      if (Arrays.compare(rank, bestRank) < 0 && !copyset.contains(node)) {
        best = node;
        bestRank = rank;
      }
    }
    return best;
  }

  /** Equal shards differ by a hash, which must not decide anything. */
  private static long rounded(double share) {
    return Math.round(share * 1e6);
  }

  private void form(List<Integer> copyset) {
    for (int node : copyset) {
      copysetOf[node] = all.size();
      spares.remove(node);
      spareZones.count(state.nodes().get(node).zone(), -1);
      neighbours.getOrDefault(node, List.of()).forEach(domain -> domain.remove(node));
    }
    if (copyset.stream().anyMatch(node -> state.nodes().get(node).relief().underWay())) {
      copyset.forEach(hosting::set);
    }
    all.add(copyset.stream().sorted().toList());
  }

  List<List<Integer>> all() {
    return Collections.unmodifiableList(all);
  }

  /** The node's copyset, or nothing if it is in none. */
  List<Integer> of(int node) {
    return copysetOf[node] == NONE ? List.of() : all.get(copysetOf[node]);
  }

  /** Where a shard on these nodes could go: to any copyset, or by one copy if it keeps a spare. */
  List<List<Integer>> placesFor(List<Integer> nodes) {
    List<List<Integer>> places = new ArrayList<>(all);
    if (nodes.stream().anyMatch(spares::contains)) {
      all.stream()
          .flatMap(copyset -> Draft.without(copyset, nodes).stream())
          .flatMap(taker -> nodes.stream().map(leaver -> Draft.replacing(nodes, leaver, taker)))
          .filter(this::suit)
          .forEach(places::add);
    }
    return places;
  }

  /** How much more fate these nodes share than a copyset may. */
  int crowding(List<Integer> nodes) {
    return Math.max(
        failureDomains.confining(nodes) == null ? 0 : 1, state.clashes(nodes) - tolerance);
  }

  /** Whether these nodes are of more than one copyset, besides those that may have guests. */
  boolean straddle(List<Integer> nodes) {
    int seen = NONE;
    for (int node : nodes) {
      int own = hosting.get(node) ? NONE : copysetOf[node];
      if (own != NONE && seen != NONE && own != seen) {
        return true;
      }
      seen = Math.max(seen, own);
    }
    return false;
  }

  /** Whether the node's copyset may have guests. */
  boolean hosts(int node) {
    return hosting.get(node);
  }

  /** How many of these nodes share a copyset with {@code node}, which may be none. */
  int fellows(int node, List<Integer> nodes) {
    return (int) nodes.stream().filter(of(node)::contains).count();
  }

  /** Whether a shard may stay on these nodes. */
  boolean suit(List<Integer> nodes) {
    return !straddle(nodes) && crowding(nodes) == 0;
  }
}
