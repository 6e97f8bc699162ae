package dev.skald.node.api;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.model.wire.MalformedException;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import java.util.ArrayList;
import java.util.List;

/**
 * One page of a list that spans all shards. Rows are in order of hash and a cursor is a place in
 * that order, so a split changes nothing. Several shards are asked at once, and whole answers are
 * taken while they fit and each begins where the last one ended.
 */
final class Listing {
  private static final int SHARDS_A_PAGE = 32;

  /** A page takes no further shard's rows once it has this much. */
  private static final int FULL_BYTES = 4 << 20;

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

  /** Only a {@code partial} page passes over a shard that did not answer, and it names that. */
  Answer answer(List<Response> responses, StoredForms forms, boolean partial) {
    List<JsonObject> rows = new ArrayList<>();
    List<Integer> unavailable = new ArrayList<>();
    String next = requests.getFirst().cursor();
    long bytes = 0;
    for (int i = 0;
        i < responses.size() && requests.get(i).cursor().equals(next) && bytes < FULL_BYTES;
        i++) {
      Response response = responses.get(i);
      if (response.status() == 200) {
        ShardPage part = ShardPage.read(response.body(), field);
        if (!rows.isEmpty() && rows.size() + part.rows().size() > limit) {
          break;
        }
        rows.addAll(forms.rows(part));
        bytes += response.body().length;
        next = part.next();
      } else if (response.status() == 429 && i > 0) {
        break; // There was no room for it, and the next page starts with it.

      } else if (response.status() == 400 || response.status() == 404) {
        return Answer.of(response);
      } else if (partial) {
        unavailable.add(shards.get(i).id());
        next = cursorBefore(shards.get(i).end());
      } else {
        return response.status() == 429 ? Answer.of(response) : missing(shards.get(i));
      }
    }
    JsonObject page =
        new JsonObject()
            .array(field, rows)
            .json("unavailable", Json.write(unavailable))
            .json("next", Json.write(next.isEmpty() ? null : next));
    return Answer.of(Response.ok(page.toBytes()));
  }

  private static Answer missing(ShardSpec shard) {
    return Answer.problem(
        503,
        "Shard %d did not answer. Ask again, or list the other shards with partial=true (--partial in skald objects, sagas, running and stalled)"
            .formatted(shard.id()));
  }

  /** Empty at the end of all hashes. */
  private static String cursorBefore(int hash) {
    byte[] place = Cursors.before(hash);
    return place == null ? "" : Cursors.encode(place);
  }

  private static int hashOf(String cursor) throws Rejection {
    int hash;
    try {
      hash = Cursors.hashOf(cursor);
    } catch (MalformedException notOurs) {
      hash = -1;
    }
    if (hash < 0 || hash >= Topology.HASHES) {
      throw new Rejection(400, "The cursor must be the \"next\" of an earlier page");
    }
    return hash;
  }
}
