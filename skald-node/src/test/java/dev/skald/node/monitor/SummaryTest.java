package dev.skald.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.metrics.Workload;
import dev.skald.core.shard.ShardStatus;
import dev.skald.model.json.Json;
import dev.skald.model.json.ProblemDocument;
import dev.skald.node.monitor.RequestMeters.Kind;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class SummaryTest {
  private static final int NODES = 1000;
  private static final RequestMeters.Latency IDLE =
      new RequestMeters.Latency(
          Metrics.BOUNDS_MILLIS, new long[Metrics.BOUNDS_MILLIS.length], 0, 0);

  @Test
  void aThousandNodesAddUpToAFewKilobytes() {
    List<ShardSpec> shards = Topology.even(NODES, NODES).shards();
    Map<Integer, String> names = new TreeMap<>();
    Map<Integer, byte[]> received = new TreeMap<>();
    for (int node = 0; node < NODES; node++) {
      names.put(node, "n" + node);
      VitalsSampler sampler = new VitalsSampler(node, 86_400_000);
      int shard = shards.get(node).id();
      sampler.sample(true, true, List.of(ledBy(node, shard, 500)), IDLE, tallies(4), 0);
      received.put(
          node,
          sampler.sample(
              node != 8, node != 9, List.of(ledBy(node, shard, 520)), IDLE, tallies(10), 2000));
    }
    received.remove(7);

    byte[] json = Summary.toJson(names, shards, received);

    JsonNode summary = Json.tree(json);
    assertThat(json.length).isLessThan(5000);
    assertThat(summary.path("healthy").asInt()).isEqualTo(998);
    assertThat(summary.path("unwell").findValuesAsString("state"))
        .containsExactly("silent", "not ready", "unsteady");
    assertThat(summary.path("leaderless").valueStream().map(JsonNode::asInt))
        .containsExactly(shards.get(7).id());
    assertThat(summary.at("/rates/turns").asDouble()).isEqualTo(999 * 10.0);
    assertThat(summary.at("/rates/tallies").toString())
        .isEqualTo(
            "{\"timings\":{\"saga checkout completed\":[5994.0,0.0,2997.0]},\"refusedStarts\":{\"busy\":[2997.0]}}");
    JsonNode activity = summary.path("activity");
    assertThat(activity.at("/gauges/callsInFlight").asInt()).isEqualTo(999 * 2);
    assertThat(activity.at("/gauges/recoveryDeadlineMillis").asInt()).isEqualTo(1);
    assertThat(activity.path("hot").propertyNames()).hasSize(9).contains("stock/999");
    assertThat(activity.path("restrained").propertyNames()).containsExactly("stock/reserve");
    assertThat(activity.findValues("count").stream().mapToInt(JsonNode::asInt).sum())
        .isEqualTo(999 * 3);
  }

  @Test
  void theVitalsOfTheLastReleaseCountThoughTheyHaveNoTallies() {
    byte[] vitals = new VitalsSampler(0, 1).sample(true, true, List.of(), IDLE, tallies(1), 0);
    JsonNode old = Json.tree(vitals);
    ((ObjectNode) old.path("rates")).remove("tallies");

    byte[] json = Summary.toJson(Map.of(0, "n1"), List.of(), Map.of(0, Json.write(old)));

    assertThat(Json.tree(json).path("healthy").asInt()).isEqualTo(1);
  }

  @Test
  void refusedStartsAreCountedByAFewReasonsThatHaveNoKey() {
    RequestMeters meters = new RequestMeters(new SimpleMeterRegistry());
    BiConsumer<Integer, String> answer =
        (status, detail) ->
            meters.served(Kind.START, status, ProblemDocument.toJson(status, detail), 1);
    for (int i = 0; i < 100; i++) {
      answer.accept(429, "it needs wallet/a/b,\n, " + i + ", which is too far behind");
      answer.accept(400, "the field card" + i + " is unknown");
      answer.accept(503, "it may have started");
    }
    assertThat(meters.refusedStarts())
        .containsOnlyKeys("it needs wallet/*, which is too far behind", "400 Bad request")
        .allSatisfy((reason, count) -> assertThat(count).containsExactly(100));

    IntStream.range(0, 100).forEach(i -> answer.accept(429, "reason " + i));
    assertThat(meters.refusedStarts()).hasSize(51).containsKey("other reasons");
  }

  private static Tallies tallies(double count) {
    return new Tallies(
        Map.of(
            "saga checkout completed", new double[] {2 * count, 0, count},
            "saga idle completed", new double[] {7, 1}),
        Map.of("busy", new double[] {count}));
  }

  private static ShardStatus ledBy(int node, int shard, long turns) {
    var stalled = new Workload.Stalled("checkout", "call", "payments", "reason " + node, 3, node);
    return new ShardStatus(
        shard,
        List.of(node),
        node,
        1,
        0,
        0,
        true,
        "",
        "",
        Map.of("turns", turns),
        Map.of("callsInFlight", 2L, "recoveryDeadlineMillis", (long) node),
        Map.of("stock/" + node, (long) node),
        node == 500 ? Map.of("stock/reserve", "paused") : Map.of(),
        new Workload(Map.of(), List.of(stalled), List.of(), Map.of()));
  }
}
