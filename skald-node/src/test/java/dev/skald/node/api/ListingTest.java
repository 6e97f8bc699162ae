package dev.skald.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.node.http.Rejection;
import dev.skald.node.security.Caller;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Reshaper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A list has each row once, however its shards split while it is read. */
class ListingTest {
  private static final Saga<String, Boolean> WAIT =
      Saga.of(
          "wait", String.class, plan -> plan.awaitSignal("go", Boolean.class, Duration.ofDays(1)));
  private static final List<String> IDS = IntStream.range(0, 60).mapToObj(i -> "s" + i).toList();

  private final Cluster cluster =
      new Cluster(App.named("waiting").saga(WAIT), new Layout(3, 1, 2, Settings.DEFAULT), 1, null);

  @BeforeEach
  void start() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    for (String id : IDS) {
      assertThat(ask(Request.start("wait", id, Json.write(""), 0)).status()).isEqualTo(202);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 20})
  void aSplitBetweenPages(int limit) throws Rejection {
    assertThat(list(limit, this::splitFirstShard)).containsExactlyInAnyOrderElementsOf(IDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 100})
  void aSplitThatTheNodeHadNotHeardOf(int limit) throws Rejection {
    Topology stale = cluster.topology();
    splitFirstShard();
    assertThat(list(limit, () -> stale)).containsExactlyInAnyOrderElementsOf(IDS);
  }

  private List<String> list(int limit, Supplier<Topology> beforeEachPage) throws Rejection {
    List<String> ids = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      Listing listing =
          new Listing(beforeEachPage.get(), Request.ListRunning::new, "sagas", cursor, limit);
      JsonNode page =
          Json.tree(
              listing
                  .answer(
                      listing.requests.stream().map(this::ask).toList(),
                      new StoredForms(Caller.ADMIN, ""),
                      false)
                  .body());
      assertThat(page.get("unavailable")).isEmpty();
      assertThat(page.get("sagas")).hasSizeLessThanOrEqualTo(limit);
      page.get("sagas").forEach(saga -> ids.add(saga.get("id").asString()));
      assertThat(ids).doesNotHaveDuplicates();
      cursor = page.get("next").stringValue(null);
    }
    return ids;
  }

  private Topology splitFirstShard() {
    ShardSpec whole = cluster.topology().shardOf(0);
    while (whole.share() > 0.001 && cluster.topology().shardOf(0).end() == whole.end()) {
      new Reshaper(cluster).split(whole);
      cluster.time().runFor(500);
    }
    return cluster.topology();
  }

  private Response ask(Request request) {
    return cluster.ask(cluster.node(0), request);
  }
}
