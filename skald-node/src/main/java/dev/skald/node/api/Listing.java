package dev.skald.node.api;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.json.Json;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.security.Caller;
import dev.skald.node.security.Scope.Verb;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * One page of a list that spans all shards. Rows are in order of hash and a cursor is a place in
 * that order, so a split changes nothing. Several shards are asked at once, and whole answers are
 * taken while they fit and each begins where the last one ended.
 */
final class Listing {
  private static final int SHARDS_A_PAGE = 32;

  /** Makes the request for one shard's part of a page. */
  interface Part {
    Request.ShardListing of(int hash, String cursor, int limit);
  }

  final List<Request.ShardListing> requests = new ArrayList<>();

  private final List<ShardSpec> shards;
  private final String field;
  private final int limit;

  Listing(Topology topology, Part part, String field, String cursor, int limit) throws Rejection {
    this.field = field;
    this.limit = limit;
    int from = hashOf(cursor);
    // From inside a shard, the page will probably end there too, and other answers would be wasted.
    int asked = cursor.isEmpty() || cursor.equals(cursorBefore(from)) ? SHARDS_A_PAGE : 1;
    shards = topology.shards().stream().skip(topology.ordinalOf(from)).limit(asked).toList();
    for (ShardSpec shard : shards) {
      requests.add(
          part.of(
              Math.max(from, shard.id()),
              requests.isEmpty() ? cursor : cursorBefore(shard.id()),
              limit));
    }
  }

  Answer answer(List<Response> responses, Caller caller) {
    ObjectNode page = Json.mapper().createObjectNode();
    ArrayNode rows = page.putArray(field);
    ArrayNode unavailable = page.putArray("unavailable");
    String next = requests.getFirst().cursor();
    for (int i = 0; i < responses.size() && requests.get(i).cursor().equals(next); i++) {
      Response response = responses.get(i);
      if (response.status() == 200) {
        JsonNode part = Json.tree(response.body());
        if (!rows.isEmpty() && rows.size() + part.path(field).size() > limit) {
          break;
        }
        part.path(field).forEach(row -> rows.add(visibleTo(caller, row)));
        next = part.hasNonNull("next") ? part.get("next").asString() : "";
      } else if (response.status() == 400 || response.status() == 404) {
        return Answer.of(response);
      } else {
        unavailable.add(shards.get(i).id());
        next = cursorBefore(shards.get(i).end());
      }
    }
    return Answer.json(page.put("next", next.isEmpty() ? null : next));
  }

  /** A refused message's body is its receiver's data, which the scope inspect does not open. */
  private static JsonNode visibleTo(Caller caller, JsonNode row) {
    if (row instanceof ObjectNode fields && fields.has("body")) {
      String type = row.path("type").asString();
      if (!caller.may(Verb.READ, type) && !caller.may(Verb.LIST, type)) {
        fields.remove("body");
      }
    }
    return row;
  }

  /** Empty at the end of all hashes. */
  private static String cursorBefore(int hash) {
    byte[] place = Cursors.before(hash);
    return place == null ? "" : Cursors.encode(place);
  }

  private static int hashOf(String cursor) throws Rejection {
    int hash;
    try {
      hash = cursor.isEmpty() ? 0 : new Input(Cursors.decode(cursor)).i32();
    } catch (MalformedException notOurs) {
      hash = -1;
    }
    if (hash < 0 || hash >= Topology.HASHES) {
      throw new Rejection(400, "The cursor must be the \"next\" of an earlier page");
    }
    return hash;
  }
}
