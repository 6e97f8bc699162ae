package dev.skald.node.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.metrics.Workload;
import dev.skald.core.shard.ShardStatus;
import dev.skald.model.json.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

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
      sampler.sample(true, true, List.of(ledBy(node, shard, 500)), IDLE, 0);
      received.put(
          node, sampler.sample(node != 8, node != 9, List.of(ledBy(node, shard, 520)), IDLE, 2000));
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
    JsonNode activity = summary.path("activity");
    assertThat(activity.at("/gauges/callsInFlight").asInt()).isEqualTo(999 * 2);
    assertThat(activity.at("/gauges/recoveryDeadlineMillis").asInt()).isEqualTo(1);
    assertThat(activity.path("hot").propertyNames()).hasSize(9).contains("stock/999");
    assertThat(activity.path("restrained").propertyNames()).containsExactly("stock/reserve");
    assertThat(activity.findValues("count").stream().mapToInt(JsonNode::asInt).sum())
        .isEqualTo(999 * 3);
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
