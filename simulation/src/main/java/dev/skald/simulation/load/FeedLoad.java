package dev.skald.simulation.load;

import dev.skald.core.request.Cursors;
import dev.skald.core.request.Request;
import dev.skald.core.request.Search;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Tour;
import dev.skald.simulation.lab.Trip;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.FeedReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Follows what the other loads do to one type, and compares its copy with a scan at the end. */
public final class FeedLoad implements Load {
  private final Client client;
  private final RandomGenerator random;
  private final Search scan;

  private final FeedReader reader;

  /** The last state of each object, or the status of each saga that has ended. */
  private final Map<String, JsonNode> copy = new TreeMap<>();

  private final Map<String, Long> numbers = new HashMap<>();
  private final List<JsonNode> read = new ArrayList<>();

  private FeedLoad(Client client, RandomGenerator random, Search scan) {
    this.client = client;
    this.random = random;
    this.scan = scan;
    reader = new FeedReader(scan.type(), client::askOk);
  }

  /** Make them before any other load acts. They need a run in which nothing expires. */
  public static List<Load> ofEachType(Client client, Cluster cluster) {
    RandomGenerator random = cluster.newRandom();
    return Stream.<Search>concat(
            Stream.of("account", "shelf").map(type -> new Search.Objects(type, "", true, false)),
            Stream.of(Trip.DIRECT.name(), Tour.STOP.name())
                .map(type -> new Search.Sagas(type, "", "", Long.MIN_VALUE, Long.MAX_VALUE)))
        .<Load>map(scan -> new FeedLoad(client, random, scan))
        .toList();
  }

  @Override
  public void act() {
    Request.Find request = reader.anyRequest(random, random.nextInt(1, 20));
    client.once(
        request,
        response -> {
          if (!Client.worthRepeating(response)) {
            JsonNode page = Json.tree(Client.requireSuccess(request, response).body());
            if (reader.advance(request, page)) {
              page.path("entries").forEach(this::take);
            }
          }
        });
  }

  private void take(JsonNode entry) {
    read.add(entry);
    if (scan instanceof Search.Sagas) {
      Invariant.FEED_HAS_NO_GAP.require(
          copy.put(entry.path("id").asString(), entry.path("status")) == null,
          () -> "The feed repeats " + entry);
      return;
    }
    String key = entry.path("object").asString();
    Invariant.FEED_HAS_NO_GAP.requireEqual(
        "The number of " + entry, entry.path("number").asLong(), numbers.merge(key, 1L, Long::sum));
    if (entry.path("outcome").asString().equals("deleted")) {
      copy.remove(key);
      numbers.remove(key);
    } else if (entry.has("state") || entry.has("erased")) {
      copy.put(key, entry.path("state")); // If it is missing, a deletion must follow.
    }
  }

  @Override
  public void audit() {
    reader.catchUp().forEach(this::take);
    Map<String, JsonNode> found = new TreeMap<>();
    String cursor = "";
    do {
      int hash = Cursors.hashOf(cursor);
      JsonNode page = client.askOk(new Request.Find(hash, scan, cursor, 1000));
      page.path("objects").forEach(row -> found.put(row.path("key").asString(), row.path("state")));
      page.path("sagas").forEach(row -> found.put(row.path("id").asString(), row.path("status")));
      cursor = page.path("next").stringValue("");
    } while (!cursor.isEmpty());
    Invariant.FEED_HAS_NO_GAP.requireEqual("The follower's copy of " + scan.type(), copy, found);
    if (!read.isEmpty()) {
      auditFrom(timeOf(read.get(random.nextInt(read.size()))));
    }
  }

  /** A reader that begins at a past time must get all that is dated from then on, and once. */
  private void auditFrom(long since) {
    List<JsonNode> late = new FeedReader(scan.type(), since, client::askOk).catchUp();
    Function<List<JsonNode>, List<String>> names =
        entries ->
            entries.stream()
                .filter(entry -> timeOf(entry) >= since)
                .map(each -> "" + each.path("id") + each.path("object") + each.path("number"))
                .sorted()
                .toList();
    Invariant.FEED_HAS_NO_GAP.requireEqual(
        "The feed of " + scan.type() + " from " + since, names.apply(late), names.apply(read));
  }

  private static long timeOf(JsonNode entry) {
    return entry.path(entry.has("time") ? "time" : "endedAt").asLong();
  }
}
