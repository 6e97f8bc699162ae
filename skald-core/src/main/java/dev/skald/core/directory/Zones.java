package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Counts some nodes by zone, to tell how well they could hold a shard. A shard's <b>excess</b> is
 * the number of its copies that their zones hold beyond those that it can do without. With none, it
 * outlasts any zone. A node that has no zone is a zone of its own.
 */
public final class Zones {
  private final Map<String, Integer> sizes = new HashMap<>();
  private final int copies;

  /** The most copies that one zone may hold. */
  private final int limit;

  private int unzoned;
  private int total;

  Zones(int copies) {
    this.copies = copies;
    limit = copies - ShardSpec.quorumOf(copies);
  }

  /** Takes the zone of each node. */
  static Zones of(List<String> ofNodes, int copies) {
    Zones zones = new Zones(copies);
    ofNodes.forEach(zone -> zones.count(zone, 1));
    return zones;
  }

  /** What to tell an operator if no layout on nodes in these zones outlasts the loss of each. */
  public static Optional<String> warning(List<String> ofNodes, int copies) {
    if (copies == 1 || of(ofNodes, copies).leastExcess() == 0) {
      return Optional.empty();
    }
    return Optional.of(
        "No layout on these nodes outlasts the loss of every zone. That takes "
            + (copies == 3 ? "nodes in three zones." : "five nodes, with at most two in a zone."));
  }

  /** Counts a node in, or with -1 out. */
  void count(String zone, int sign) {
    total += sign;
    if (zone.isEmpty()) {
      unzoned += sign;
    } else {
      sizes.merge(zone, sign, Integer::sum);
    }
  }

  /** The least excess of any shard on these nodes. */
  int leastExcess() {
    return Math.max(0, Math.min(copies, total) - places(1));
  }

  /** How many copysets of that excess, with no node in common, these nodes can form. */
  int copysets(int excess) {
    int sets = total / copies;
    while (places(sets) < sets * (copies - excess)) {
      sets--;
    }
    return sets;
  }

  /** As {@link #copysets}, without some of the nodes. */
  int copysetsWithout(List<NodeSpec> taken, int excess) {
    taken.forEach(node -> count(node.zone(), -1));
    int sets = copysets(excess);
    taken.forEach(node -> count(node.zone(), 1));
    return sets;
  }

  /** Whether so many copysets could use this node, even without the others that are taken. */
  boolean scarce(NodeSpec node, List<NodeSpec> taken, int sets) {
    long gone = taken.stream().filter(other -> other.zone().equals(node.zone())).count();
    return node.zone().isEmpty()
        || sizes.getOrDefault(node.zone(), 0) - gone <= (long) sets * limit;
  }

  /**
   * By zone, the data that a node holds if all are as even as the least excess allows, as a
   * multiple of the mean.
   */
  Map<String, Double> fairShares() {
    boolean safe = leastExcess() == 0;
    double low = 0;
    double high = 1;
    for (int halvings = 0; halvings < 40; halvings++) {
      double level = (low + high) / 2;
      double held = unzoned * level;
      for (int size : sizes.values()) {
        held += size * shareAt(level, size, safe);
      }
      low = held < copies ? level : low;
      high = held < copies ? high : level;
    }
    double level = high;
    Map<String, Double> shares = new HashMap<>(Map.of("", level));
    sizes.forEach((zone, size) -> shares.put(zone, shareAt(level, size, safe)));
    shares.replaceAll((zone, share) -> share * total / copies);
    return shares;
  }

  /** A zone holds at most its limit if a safe layout exists, and otherwise at least that. */
  private double shareAt(double level, int size, boolean safe) {
    double bound = Math.min(1, (double) limit / size);
    return safe ? Math.min(level, bound) : Math.max(level, bound);
  }

  /** How many of the nodes so many copysets can take with no excess. */
  private int places(int sets) {
    return unzoned + sizes.values().stream().mapToInt(size -> Math.min(size, sets * limit)).sum();
  }
}
