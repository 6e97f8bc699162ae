package dev.skald.cli.local;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/**
 * What a {@code Roll} needs to know of a cluster at one moment.
 *
 * @param nodes by name, without those that have been removed
 * @param groups each set of nodes that holds a shard, or is about to
 * @param routers those that are in service
 */
public record Survey(Map<String, Node> nodes, Set<Set<String>> groups, Set<String> routers) {

  /** From worst to best. */
  public enum Condition {
    DOWN("does not answer"),
    UNHEALTHY("is not healthy"),
    UNSTEADY("has a replica that lags or hears no leader"),
    STEADY("does not lead all its shards"),
    LEADING("is well");

    final String description;

    Condition(String description) {
      this.description = description;
    }
  }

  public record Node(Condition condition, long uptimeMillis, String zone) {}

  private static final Node UNLISTED = new Node(Condition.DOWN, Long.MAX_VALUE, "");

  /** From the nodes' own views, and the directory's list of zones and orders. */
  public static Survey of(JsonNode cluster, JsonNode directory) {
    Map<Integer, String> names = new HashMap<>();
    Map<String, Node> nodes = new LinkedHashMap<>();
    for (JsonNode view : cluster.path("nodes")) {
      int number = view.path("node").asInt();
      String name = view.path("name").asString();
      names.put(number, name);
      nodes.put(
          name,
          new Node(
              conditionOf(view),
              view.at("/stats/uptimeMillis").asLong(Long.MAX_VALUE),
              directory.path("nodes").path(number).path("zone").asString("")));
    }
    Function<JsonNode, Set<String>> members =
        shard ->
            shard
                .path("nodes")
                .valueStream()
                .map(n -> n.isString() ? n.asString() : names.getOrDefault(n.asInt(), "node " + n))
                .collect(Collectors.toSet());
    // The map has the shards of nodes that are down, but a replica hears of a move before it does.
    Set<Set<String>> groups = new LinkedHashSet<>();
    cluster.path("shards").forEach(shard -> groups.add(members.apply(shard)));
    for (JsonNode view : cluster.path("nodes")) {
      view.path("shards").forEach(shard -> groups.add(members.apply(shard)));
    }
    directory.path("orders").forEach(order -> groups.add(members.apply(order)));
    Set<String> routers =
        directory
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("router").asBoolean(false))
            .filter(node -> node.path("state").asString().equals("active"))
            .map(node -> node.path("name").asString())
            .collect(Collectors.toSet());
    return new Survey(nodes, groups, routers);
  }

  private static Condition conditionOf(JsonNode view) {
    if (!view.path("reachable").asBoolean(false)) {
      return Condition.DOWN;
    }
    if (!view.path("steady").asBoolean(false)) {
      return view.path("healthy").asBoolean(false) ? Condition.UNSTEADY : Condition.UNHEALTHY;
    }
    JsonNode self = view.path("node");
    boolean leads =
        view.path("shards")
            .valueStream()
            .allMatch(s -> !s.at("/nodes/0").equals(self) || s.path("leader").equals(self));
    // Leaders with a newer build keep an outdated node's shards from it, and a slow one claims
    // none.
    boolean excused = view.path("outdated").asBoolean(false) || view.path("slow").asBoolean(false);
    return leads || excused ? Condition.LEADING : Condition.STEADY;
  }

  public Node node(String name) {
    return nodes.getOrDefault(name, UNLISTED);
  }

  public boolean steady(String name) {
    return node(name).condition.compareTo(Condition.STEADY) >= 0;
  }

  public String describe(String name) {
    return name + " " + node(name).condition.description;
  }
}
