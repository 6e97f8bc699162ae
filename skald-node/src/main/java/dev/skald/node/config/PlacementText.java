package dev.skald.node.config;

import static java.util.stream.Collectors.joining;

import dev.skald.core.cluster.Topology;
import java.util.Arrays;
import java.util.List;

/**
 * The {@code placement} of a configuration, such as "1 2 3, 2 3 1": the numbers of the nodes on
 * which each shard was founded. It is spelt out so that no later edit of a zone, and no later
 * planner, can make two nodes disagree on it.
 */
public final class PlacementText {
  private PlacementText() {}

  /** Gives "" for {@link Topology#even(int, int)}. */
  public static String write(Topology founding, int founders) {
    return founding.shards().equals(Topology.even(founders, founding.shards().size()).shards())
        ? ""
        : founding.shards().stream()
            .map(s -> s.nodes().stream().map(id -> String.valueOf(id + 1)).collect(joining(" ")))
            .collect(joining(", "));
  }

  static Topology read(String text, int founders, int shards) {
    if (text.isEmpty()) {
      return Topology.even(founders, shards);
    }
    String[] places = text.split(", ", -1);
    require(places.length == shards);
    List<List<Integer>> nodes = Arrays.stream(places).map(each -> nodesIn(each, founders)).toList();
    require(nodes.stream().map(List::size).distinct().count() == 1);
    return Topology.of(nodes);
  }

  private static List<Integer> nodesIn(String place, int founders) {
    require(place.matches("\\d{1,5}( \\d{1,5} \\d{1,5}){1,2}"));
    List<Integer> ids = Arrays.stream(place.split(" ")).map(n -> Integer.parseInt(n) - 1).toList();
    require(ids.stream().filter(id -> id >= 0 && id < founders).distinct().count() == ids.size());
    return ids;
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new ConfigException(
          "it must give three or five founders for each shard, as init wrote it");
    }
  }
}
