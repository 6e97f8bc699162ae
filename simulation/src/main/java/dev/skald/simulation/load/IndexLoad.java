package dev.skald.simulation.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Index;
import dev.skald.core.index.Lookup;
import dev.skald.core.index.Totals;
import dev.skald.core.request.Cursors;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.Search;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.lab.Indexes;
import dev.skald.simulation.lab.Indexes.Probe;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Pace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Looks things up in the lab's {@link Indexes} while they change, and at the end compares them with
 * scans.
 */
public final class IndexLoad implements Load {
  private static final int PAGE = 7;

  private final Client client;
  private final Cluster cluster;
  private final Catalog catalog;
  private final RandomGenerator random;

  public IndexLoad(Client client, Cluster cluster) {
    this.client = client;
    this.cluster = cluster;
    catalog = new Catalog(cluster.app());
    random = cluster.newRandom();
  }

  /** Audits a cluster whose work has ended, if it has the indexes. */
  public static void auditAny(Client client, Cluster cluster) {
    if (!cluster.app().indexes().isEmpty()) {
      new IndexLoad(client, cluster).audit();
    }
  }

  @Override
  public void act() {
    Probe probe = Indexes.PROBES.get(random.nextInt(Indexes.PROBES.size()));
    Lookup.run(
        catalog,
        question(probe, "", Index.Range.ALL),
        client::once,
        page -> {
          if (page.status() != 409 && !Client.worthRepeating(page)) {
            keysIn(page, probe);
          }
        });
  }

  @Override
  public void audit() {
    // Another load's audit may have run a saga, whose entries are still on their way.
    Invariant.EVERYTHING_ENDS.require(
        new Pace(cluster).deliver(Duration.ofMinutes(1)),
        () -> "Messages are left: " + cluster.describe());
    long found = compareWithScans();
    long entries = FinalState.count(cluster, Table.INDEX_ENTRY);
    // Counting waits for checkpoints, and sagas may expire meanwhile. The scans must then show it.
    for (long left; entries < found && (left = compareWithScans()) < found; found = left) {
      entries = FinalState.count(cluster, Table.INDEX_ENTRY);
    }
    Invariant.INDEXES_AGREE.requireEqual("The number of entries", entries, found);
  }

  /** Gives the number of entries that all the look-ups' rows should have. */
  private long compareWithScans() {
    long found = 0;
    Map<String, List<JsonNode>> scans = new HashMap<>();
    for (Probe probe : Indexes.PROBES) {
      String order = probe.index().order();
      List<JsonNode> expected =
          scans.computeIfAbsent(probe.type(), this::scan).stream()
              .filter(probe.wanted())
              .sorted(
                  Comparator.<JsonNode>comparingLong(row -> Probe.numberIn(row, order))
                      .thenComparing(IndexLoad::keyOf))
              .toList();
      compare(probe, Index.Range.ALL, expected);
      if (!order.isEmpty() && !expected.isEmpty()) {
        long from = Probe.numberIn(expected.get(expected.size() / 3), order);
        long to = Probe.numberIn(expected.getLast(), order);
        List<JsonNode> part =
            expected.stream()
                .filter(
                    row -> Probe.numberIn(row, order) >= from && Probe.numberIn(row, order) < to)
                .toList();
        compare(probe, Index.Range.ALL.from(from).to(to), part);
        compare(probe, Index.Range.ALL.from(from).to(to).reversed(), part.reversed());
        compare(probe, Index.Range.ALL.reversed(), expected.reversed());
      }
      if (probe.index().counted()) {
        compareTotals(probe, expected);
      }
      found += expected.size() * (order.isEmpty() ? 1L : 2L);
    }
    return found;
  }

  private void compare(Probe probe, Index.Range range, List<JsonNode> expected) {
    Invariant.INDEXES_AGREE.requireEqual(
        describe(probe) + " in " + range,
        lookUp(probe, range),
        expected.stream().map(IndexLoad::keyOf).toList());
  }

  private void compareTotals(Probe probe, List<JsonNode> expected) {
    List<Response> answer = new ArrayList<>();
    Totals.run(
        catalog,
        probe.type(),
        probe.index().name(),
        probe.values(),
        (requests, done) -> done.accept(client.ask(requests)),
        answer::add);
    JsonNode totals = Json.tree(answer.getFirst().body());
    long sum =
        expected.stream().mapToLong(row -> Probe.numberIn(row, probe.index().summed())).sum();
    Invariant.INDEXES_AGREE.requireEqual(
        describe(probe) + ", counted and summed",
        List.of(totals.path("count").asLong(-1), totals.path("sum").asLong(0)),
        List.of((long) expected.size(), sum));
  }

  private List<String> lookUp(Probe probe, Index.Range range) {
    List<String> keys = new ArrayList<>();
    String cursor = "";
    do {
      List<Response> page = new ArrayList<>();
      Lookup.run(
          catalog,
          question(probe, cursor, range),
          (requests, done) -> done.accept(client.ask(requests)),
          page::add);
      keys.addAll(keysIn(page.getFirst(), probe));
      cursor = Json.tree(page.getFirst().body()).path("next").stringValue("");
    } while (!cursor.isEmpty());
    return keys;
  }

  private List<JsonNode> scan(String type) {
    Search search =
        catalog.saga(type) == null
            ? new Search.Objects(type, "", true, false)
            : new Search.Sagas(type, "", "", Long.MIN_VALUE, Long.MAX_VALUE);
    List<JsonNode> rows = new ArrayList<>();
    String cursor = "";
    do {
      int hash = Cursors.hashOf(cursor);
      JsonNode page = client.askOk(new Request.Find(hash, search, cursor, 1000));
      rowsOf(page).forEach(rows::add);
      cursor = page.path("next").stringValue("");
    } while (!cursor.isEmpty());
    return rows;
  }

  /** Checks that each row belongs there. */
  private static List<String> keysIn(Response page, Probe probe) {
    Invariant.INDEXES_AGREE.require(
        page.status() == 200, () -> describe(probe) + " fails: " + new String(page.body(), UTF_8));
    List<String> keys = new ArrayList<>();
    for (JsonNode row : rowsOf(Json.tree(page.body()))) {
      Invariant.INDEXES_AGREE.require(
          probe.wanted().test(row), () -> describe(probe) + " has " + row);
      keys.add(keyOf(row));
    }
    return keys;
  }

  private static Lookup.Question question(Probe probe, String cursor, Index.Range range) {
    return new Lookup.Question(
        probe.type(), probe.index().name(), probe.values(), true, cursor, PAGE, range);
  }

  private static JsonNode rowsOf(JsonNode page) {
    return page.path(page.has("sagas") ? "sagas" : "objects");
  }

  private static String keyOf(JsonNode row) {
    return row.path(row.has("id") ? "id" : "key").asString();
  }

  private static String describe(Probe probe) {
    return "The index " + probe.index().name() + " of " + probe.type() + " at " + probe.values();
  }
}
