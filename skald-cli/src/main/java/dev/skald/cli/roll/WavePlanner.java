package dev.skald.cli.roll;

import dev.skald.cli.local.Survey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses nodes that may stop together. A wave has at most one copy of each shard, and only if a
 * majority of that shard's copies are on other nodes that are steady. It has at most a tenth of the
 * routers, or one, and only while at least half of the others are steady.
 */
final class WavePlanner {
  private static final int ROUTERS_DIVISOR = 10;

  private final Survey survey;
  private final Map<String, List<Set<String>>> groupsByNode = new HashMap<>();

  WavePlanner(Survey survey) {
    this.survey = survey;
    for (Set<String> group : survey.groups()) {
      group.forEach(node -> groupsByNode.computeIfAbsent(node, n -> new ArrayList<>()).add(group));
    }
  }

  /**
   * Goes zone by zone, since nodes of one zone seldom share a shard. In a zone it first takes those
   * that share shards with the most candidates, or they would be left for many small waves. Routers
   * come first for that reason too, but a wave of one takes a node that runs handlers.
   */
  List<String> choose(Collection<String> candidates, int most) {
    Set<String> waiting = Set.copyOf(candidates);
    Map<String, Long> rivals = new HashMap<>();
    for (String node : candidates) {
      rivals.put(
          node,
          groupsOf(node).stream()
              .flatMap(Set::stream)
              .filter(waiting::contains)
              .distinct()
              .count());
    }
    Comparator<String> order =
        Comparator.comparing((String node) -> survey.routers().contains(node) == (most == 1))
            .thenComparing(node -> survey.node(node).zone())
            .thenComparingLong(node -> -rivals.getOrDefault(node, 0L));
    List<String> wave = new ArrayList<>();
    Set<String> needed = new HashSet<>();
    int routersLeft = Math.max(1, survey.routers().size() / ROUTERS_DIVISOR);
    for (String node : candidates.stream().sorted(order).toList()) {
      if (wave.size() < most && !needed.contains(node) && obstacleTo(node).isEmpty()) {
        wave.add(node);
        groupsOf(node).forEach(needed::addAll);
        if (survey.routers().contains(node) && --routersLeft == 0) {
          needed.addAll(survey.routers());
        }
      }
    }
    return wave;
  }

  /** A node that is not steady, for want of which a shard or the routers need {@code node}. */
  Optional<String> obstacleTo(String node) {
    if (survey.routers().contains(node)) {
      return unsteadyMajority(survey.routers(), node);
    }
    for (Set<String> group : groupsOf(node)) {
      List<String> unsteady =
          group.stream().filter(peer -> !peer.equals(node) && !survey.steady(peer)).toList();
      if (2 * (group.size() - 1 - unsteady.size()) <= group.size() && !unsteady.isEmpty()) {
        return unsteady.stream().sorted().findFirst();
      }
    }
    return Optional.empty();
  }

  private Optional<String> unsteadyMajority(Set<String> routers, String but) {
    List<String> unsteady =
        routers.stream().filter(peer -> !peer.equals(but) && !survey.steady(peer)).toList();
    return 2 * unsteady.size() > routers.size() - 1
        ? unsteady.stream().sorted().findFirst()
        : Optional.empty();
  }

  private List<Set<String>> groupsOf(String node) {
    return groupsByNode.getOrDefault(node, List.of());
  }
}
