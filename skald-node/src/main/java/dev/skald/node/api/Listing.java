package dev.skald.node.api;

import dev.skald.core.json.Json;
import dev.skald.core.routing.Request;
import dev.skald.core.routing.Response;
import dev.skald.core.routing.ShardSpec;
import dev.skald.core.routing.Topology;
import dev.skald.core.wire.Bytes;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One page of a list that spans all shards. A cursor is a shard's place, a dot, and that shard's
 * own cursor. Several shards are asked at once, and whole answers are taken while they fit.
 */
final class Listing {
  private static final int SHARDS_A_PAGE = 32;

  final List<Request> requests = new ArrayList<>();

  private final List<ShardSpec> shards;
  private final String field;
  private final int first;
  private final int limit;

  Listing(Topology topology, Request.Op op, String field, String cursor, int limit)
      throws Rejection {
    this.field = field;
    this.limit = limit;
    shards = topology.shards();
    int dot = cursor.indexOf('.');
    first =
        cursor.isEmpty() ? 0 : (int) Incoming.wholeNumber(cursor.substring(0, Math.max(dot, 0)));
    if (first < 0 || first >= shards.size()) {
      throw new Rejection(400, "The cursor must be the \"next\" of an earlier page");
    }
    for (int i = first; i < Math.min(shards.size(), first + SHARDS_A_PAGE); i++) {
      requests.add(
          Request.of(op, "", Integer.toString(shards.get(i).id()))
              .with(i == first ? cursor.substring(dot + 1) : "", Bytes.EMPTY, limit));
    }
  }

  Answer answer(List<Response> responses) {
    ObjectNode page = Json.mapper().createObjectNode();
    ArrayNode rows = page.putArray(field);
    ArrayNode unavailable = page.putArray("unavailable");
    int place = first;
    String within = "";
    for (Response response : responses) {
      if (response.status() == 200) {
        JsonNode part = Json.tree(response.body());
        if (!rows.isEmpty() && rows.size() + part.path(field).size() > limit) {
          break;
        }
        part.path(field).forEach(rows::add);
        within = part.hasNonNull("next") ? part.get("next").asString() : "";
        if (!within.isEmpty()) {
          break;
        }
      } else if (response.status() == 400) {
        return Answer.of(response);
      } else {
        unavailable.add(shards.get(place).id());
      }
      place++;
    }
    return Answer.json(page.put("next", place == shards.size() ? null : place + "." + within));
  }
}
