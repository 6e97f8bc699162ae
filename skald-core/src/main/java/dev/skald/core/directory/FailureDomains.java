package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The machines and racks of the nodes that are to hold replicas. */
final class FailureDomains {
  /** One machine or rack. */
  static final class Domain {
    private int members;
  }

  private final Map<List<String>, Domain> byName = new HashMap<>();
  private final Map<Integer, List<Domain>> byNode = new HashMap<>();

  /**
   * Fewer than this part of the nodes would hold over twice their share of a copy of everything.
   */
  private final int leastOutsideDivisor;

  FailureDomains(int copies) {
    leastOutsideDivisor = 2 * copies;
  }

  void add(NodeSpec node) {
    List<Domain> own = new ArrayList<>();
    if (!node.rack().isEmpty()) {
      own.add(enter(List.of("rack", node.zone(), node.rack())));
    }
    own.add(enter(List.of("machine", node.machine())));
    byNode.put(node.id(), own);
  }

  private Domain enter(List<String> name) {
    Domain domain = byName.computeIfAbsent(name, absent -> new Domain());
    domain.members++;
    return domain;
  }

  /** The widest domain that has all these nodes, though there are enough others to take a copy. */
  @Nullable Domain confining(List<Integer> nodes) {
    for (Domain domain : byNode.getOrDefault(nodes.getFirst(), List.of())) {
      if (leastOutsideDivisor * (byNode.size() - domain.members) >= byNode.size()
          && outside(domain, nodes) == 0) {
        return domain;
      }
    }
    return null;
  }

  /** How many of these nodes are not in the domain. */
  int outside(Domain domain, List<Integer> nodes) {
    int outside = 0;
    for (int node : nodes) {
      outside += byNode.getOrDefault(node, List.of()).contains(domain) ? 0 : 1;
    }
    return outside;
  }
}
