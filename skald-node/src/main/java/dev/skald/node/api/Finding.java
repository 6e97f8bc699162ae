package dev.skald.node.api;

import static dev.skald.node.api.Actions.ask;

import dev.skald.core.cluster.Topology;
import dev.skald.core.request.FeedCursor;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.request.Search;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.json.Notations;
import dev.skald.model.wire.MalformedException;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.Router.Action;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The routes that find objects, sagas and schedules, and that follow changes. */
final class Finding {
  private final Core core;
  private final Supplier<Topology> topology;

  Finding(Core core, Supplier<Topology> topology) {
    this.core = core;
    this.topology = topology;
  }

  Action objects(Incoming in) throws Rejection {
    in.allowOnly("prefix", "state", "collections", "partial", "cursor", "limit");
    Search search =
        new Search.Objects(
            in.segment(2), in.parameter("prefix"), in.flag("state"), in.flag("collections"));
    return list(in, search, "objects");
  }

  Action sagas(Incoming in) throws Rejection {
    in.allowOnly("prefix", "status", "from", "to", "partial", "cursor", "limit");
    Search search =
        new Search.Sagas(
            in.segment(2),
            in.parameter("prefix"),
            in.parameter("status"),
            time(in, "from", Long.MIN_VALUE),
            time(in, "to", Long.MAX_VALUE));
    return list(in, search, "sagas");
  }

  Action collections(Incoming in) throws Rejection {
    in.allowOnly("cursor", "limit");
    Address object = in.address(2);
    Search search = new Search.Collections(object.type(), object.key());
    return pageOf(object, search, "entries", in);
  }

  Action schedules(Incoming in) throws Rejection {
    Address object = in.address(2);
    return pageOf(object, new Search.Schedules(object.type(), object.key()), "schedules", in);
  }

  Action stalledCalls(Incoming in) throws Rejection {
    Address owner = in.address(3);
    Request request = new Request.StalledCalls(owner, in.parameter("cursor"), in.pageSize());
    return page(request, "stalled", new StoredForms(in.caller, owner.type()));
  }

  private Action pageOf(Address object, Search search, String field, Incoming in) throws Rejection {
    Request request =
        new Request.Find(object.hash(), search, in.parameter("cursor"), in.pageSize());
    return page(request, field, new StoredForms(in.caller, object.type()));
  }

  private Action page(Request request, String field, StoredForms forms) {
    return (body, done) ->
        core.gather(List.of(request), only -> forms.page(only.getFirst(), field), done);
  }

  Action changes(Incoming in) throws Rejection {
    in.allowOnly("cursor", "limit", "from");
    Search search = new Search.Changes(in.segment(2));
    if (!in.hasParameter("cursor")) { // An empty one must not skip to the present.
      return startFollowing(search, in.hasParameter("from") ? since(in) : 0);
    } else if (in.hasParameter("from")) {
      throw new Rejection(400, "Give a cursor or from, but not both");
    }
    String cursor = in.parameter("cursor");
    try {
      return ask(
          core, new Request.Find(FeedCursor.decode(cursor).from(), search, cursor, in.pageSize()));
    } catch (MalformedException notOurs) {
      throw new Rejection(400, "The cursor must be one from the \"next\" of an earlier answer");
    }
  }

  private static long since(Incoming in) throws Rejection {
    if (in.parameter("from").isEmpty()) { // It must not skip to the present.
      throw new Rejection(400, "from is empty; give it a time, or leave it out");
    }
    return Math.max(1, time(in, "from", 0));
  }

  /** Asks every shard where that time is in its journal, or with 0, where the journal ends now. */
  private Action startFollowing(Search search, long since) {
    List<Request> requests =
        topology.get().shards().stream()
            .<Request>map(
                s ->
                    new Request.Find(
                        s.id(), search, FeedCursor.at(s.id(), s.end(), since).encode(), 1))
            .toList();
    return (body, done) -> core.gather(requests, Finding::firstCursors, done);
  }

  static Answer firstCursors(List<Response> responses) {
    ObjectNode answer = Json.mapper().createObjectNode();
    answer.putArray("entries");
    ArrayNode cursors = answer.putArray("next");
    boolean caughtUp = true;
    for (Response response : responses) {
      if (response.code() != ResultCode.OK) {
        return Answer.of(response);
      }
      JsonNode page = Json.tree(response.body());
      JsonNode next = page.path("next");
      if (next.size() > 1) { // The second has no place yet, so it would miss changes.
        return Answer.problem(503, "A shard has just split; ask again");
      }
      cursors.add(next.path(0));
      caughtUp &= page.path("caughtUp").asBoolean(true);
    }
    return Answer.json(answer.put("caughtUp", caughtUp));
  }

  private Action list(Incoming in, Search search, String field) throws Rejection {
    Listing.Part part = (hash, cursor, limit) -> new Request.Find(hash, search, cursor, limit);
    return list(in, part, field, in.segment(2));
  }

  /** A list whose rows each name their type. */
  Action list(Incoming in, Listing.Part part, String field) throws Rejection {
    return list(in, part, field, "");
  }

  private Action list(Incoming in, Listing.Part part, String field, String type) throws Rejection {
    Listing page = new Listing(topology.get(), part, field, in.parameter("cursor"), in.pageSize());
    StoredForms forms = new StoredForms(in.caller, type);
    boolean partial = in.flag("partial");
    return (body, done) ->
        core.gather(List.copyOf(page.requests), parts -> page.answer(parts, forms, partial), done);
  }

  private static long time(Incoming in, String name, long ifAbsent) throws Rejection {
    // Any other space is an offset's sign that was not escaped.
    String text = Notations.isoTime(in.parameter(name)).replace(' ', '+');
    try {
      if (text.isEmpty()) {
        return ifAbsent;
      }
      if (Notations.isEpochMillis(text) && !text.startsWith("-")) {
        return Long.parseLong(text);
      }
      String time = text.indexOf(':') < 0 ? text + "T00:00Z" : text;
      return OffsetDateTime.parse(time).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException | NumberFormatException notATime) {
      throw new Rejection(
          400,
          name + " must be epoch milliseconds, a date, or a time such as 2030-01-31T09:00:00Z");
    }
  }
}
