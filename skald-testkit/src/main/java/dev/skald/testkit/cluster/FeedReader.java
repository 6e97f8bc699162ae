package dev.skald.testkit.cluster;

import dev.skald.core.cluster.Topology;
import dev.skald.core.request.FeedCursor;
import dev.skald.core.request.Request;
import dev.skald.core.request.Search;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** Keeps a reader's place in one type's feed of changes, on every shard. */
public final class FeedReader {
  private final Search search;
  private final Function<Request, JsonNode> ask;
  private final List<String> cursors = new ArrayList<>();

  /** Starts at the present. {@code ask} gives the body of a request's successful answer. */
  public FeedReader(String type, Function<Request, JsonNode> ask) {
    this(type, 0, ask);
  }

  /** Starts at that time, in epoch milliseconds. */
  public FeedReader(String type, long since, Function<Request, JsonNode> ask) {
    search = new Search.Changes(type);
    this.ask = ask;
    // Each shard passes the rest of the hashes on, as it does after a split.
    cursors.add(FeedCursor.at(0, Topology.HASHES, since).encode());
    for (int i = 0; i < cursors.size(); i++) {
      read(i);
    }
  }

  /** Reads until every shard has no more. */
  public List<JsonNode> catchUp() {
    List<JsonNode> entries = new ArrayList<>();
    for (int i = 0; i < cursors.size(); ) {
      JsonNode page = read(i);
      page.path("entries").forEach(entries::add);
      i += page.path("caughtUp").asBoolean() ? 1 : 0;
    }
    return entries;
  }

  private JsonNode read(int cursor) {
    Request.Find request = request(cursors.get(cursor), 1000);
    JsonNode page = ask.apply(request);
    advance(request, page);
    return page;
  }

  /** The request for some shard's next page, for a reader that sends it itself. */
  public Request.Find anyRequest(RandomGenerator random, int limit) {
    return request(cursors.get(random.nextInt(cursors.size())), limit);
  }

  private Request.Find request(String cursor, int limit) {
    return new Request.Find(FeedCursor.decode(cursor).from(), search, cursor, limit);
  }

  /** Moves past a page. Returns false if another answer has already replaced its cursor. */
  public boolean advance(Request.Find request, JsonNode page) {
    int at = cursors.indexOf(request.cursor());
    if (at >= 0) {
      cursors.remove(at);
      cursors.addAll(at, page.path("next").valueStream().map(JsonNode::asString).toList());
    }
    return at >= 0;
  }
}
