package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.core.channel.Lane;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.Releases.V1;
import dev.skald.testkit.Releases.V2;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A step that a build could not handle is sent again, and an undo may overtake it. */
class DeferredStepTest {
  /** Where a parcel's frame has its lane: after its kind, its destination and its source. */
  private static final int LANE_AT = 9;

  private final Cluster cluster =
      new Cluster(V1.app(), new Layout(3, 1, 3, Settings.DEFAULT), 1, null);

  @Test
  void aStepThatIsSentAgainAndArrivesAfterItsUndoDoesNothing() {
    App newer = V2.with(List.of(V2.BUY_1_REWARDING));
    String saga = keyLedBy(0, "buy");
    String card = keyLedBy(1, "card");
    install(0, newer);
    ask(Request.start("buy", saga, Json.write(new V1.Order(card, 1)), 0));
    assertThat(ask(Request.inspect("buy", saga)).path("stalled").asString())
        .contains("no handler reward");

    Network.Trap ordinary =
        cluster
            .network()
            .trap(
                frame ->
                    frame.kind() == Frames.Kind.PARCEL
                        && frame.bytes()[LANE_AT] == Lane.STEPS.ordinal());
    ask(Request.retry("buy", saga));
    // The retry sends nothing if it comes while the step is already on its way again.
    assertThat(cluster.time().runUntil(() -> !ordinary.caught().isEmpty(), 2000)).isTrue();
    install(1, newer);
    ask(Request.cancel("buy", saga));
    assertThat(ask(Request.inspect("buy", saga)).path("status").asString())
        .isEqualTo("compensated");

    ordinary.open();
    cluster.time().runFor(5000);
    assertThat(ask(Request.read("card", card)).at("/state/points").asInt(-1)).isZero();
  }

  private String keyLedBy(int node, String type) {
    return IntStream.range(0, 100)
        .mapToObj(Integer::toString)
        .filter(
            key ->
                cluster.topology().shardOf(new Address(type, key).hash()).nodes().getFirst()
                    == node)
        .findFirst()
        .orElseThrow();
  }

  /** Returns once the node leads its shard again. */
  private void install(int index, App build) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    Node node = cluster.node(index);
    node.install(build);
    node.crash();
    node.start();
    cluster.time().runFor(10_000);
    assertThat(cluster.leaders().values())
        .allMatch(shard -> shard.leader() == shard.nodes().getFirst());
  }

  private JsonNode ask(Request request) {
    JsonNode answer = Json.tree(cluster.ask(cluster.node(2), request).body());
    cluster.time().runFor(300);
    return answer;
  }
}
