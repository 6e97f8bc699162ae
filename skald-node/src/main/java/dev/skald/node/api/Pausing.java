package dev.skald.node.api;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.node.http.Answer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Pauses or resumes a handler on every shard, and lists those that are then paused. */
final class Pausing {
  final List<Request> requests;
  private final List<ShardSpec> shards;

  Pausing(Topology topology, Request.Pause.Verb verb, String type, String handler) {
    shards = topology.shards();
    requests =
        shards.stream().<Request>map(s -> new Request.Pause(s.id(), verb, type, handler)).toList();
  }

  Answer answer(List<Response> responses) {
    // A refusal says that nothing has changed, so every shard must have given it.
    if (responses.stream().allMatch(Pausing::refuses)) {
      return Answer.of(responses.getFirst());
    } else if (responses.stream().anyMatch(Pausing::refuses)) {
      return Answer.problem(
          503,
          "Some nodes lack that handler, and it may be paused on the others' shards; repeat the"
              + " request once the deploy has ended, or resume it");
    }
    Map<String, ObjectNode> paused = new TreeMap<>();
    for (int i = 0; i < responses.size(); i++) {
      Response response = responses.get(i);
      JsonNode part = Json.tree(response.body());
      // A shard that ends early has split, and its upper half was not asked.
      if (response.code() != ResultCode.OK || part.path("end").asInt() != shards.get(i).end()) {
        return Answer.problem(503, "Not every shard has answered; repeat the request");
      }
      for (JsonNode row : part.path("paused")) {
        String name = row.path("type").asString() + "/" + row.path("handler").asString("");
        ObjectNode merged = paused.computeIfAbsent(name, unused -> (ObjectNode) row);
        merged.put("shards", merged.path("shards").asInt(0) + 1);
      }
    }
    ObjectNode page = Json.mapper().createObjectNode();
    paused.values().forEach(page.putArray("paused")::add);
    return Answer.json(page);
  }

  private static boolean refuses(Response response) {
    return response.code() == ResultCode.NOT_FOUND || response.code() == ResultCode.INVALID;
  }
}
