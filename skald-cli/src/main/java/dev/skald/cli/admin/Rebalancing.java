package dev.skald.cli.admin;

import dev.skald.cli.remote.Screen;
import dev.skald.cli.remote.Text;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** What is left of a rebalancing, how each drain stands, and which nodes were too slow. */
final class Rebalancing {
  private Rebalancing() {}

  /** Picks that out of the directory's list of nodes. */
  static ObjectNode of(JsonNode directory) {
    ObjectNode left =
        JsonNodeFactory.instance
            .objectNode()
            .put("movesLeft", directory.path("movesLeft").asInt(0))
            .put("splitsLeft", directory.path("splitsLeft").asInt(0))
            .put("underWay", directory.path("orders").size());
    ArrayNode drains = left.putArray("drains");
    ArrayNode reliefs = left.putArray("reliefs");
    for (JsonNode node : directory.path("nodes")) {
      if (!node.path("relief").asString("").isEmpty()) {
        reliefs.add(node.path("relief"));
      }
      String state = node.path("state").asString("");
      if ((state.equals("draining") || state.equals("leaving"))
          && (node.path("replicas").asInt(0) > 0
              || !node.path("waitsFor").asString("").isEmpty())) {
        drains.add(node);
      }
    }
    return left;
  }

  static void show(JsonNode left, Screen screen) {
    int moves = left.path("movesLeft").asInt(0);
    int splits = left.path("splitsLeft").asInt(0);
    if (moves + splits > 0) {
      screen.line(
          "Rebalancing: about %d move(s) and %d split(s) are left, with %d under way."
              .formatted(moves, splits, left.path("underWay").asInt()));
    }
    left.path("reliefs").forEach(relief -> screen.line(Text.of(relief)));
    for (JsonNode node : left.path("drains")) {
      String waitsFor = Text.of(node.path("waitsFor"));
      screen.line(
          "%s is %s, with %d replica(s) left.%s"
              .formatted(
                  Text.of(node.path("name")),
                  Text.of(node.path("state")),
                  node.path("replicas").asInt(),
                  waitsFor.isEmpty() ? "" : " It is waiting. " + waitsFor));
    }
  }
}
