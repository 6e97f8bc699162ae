package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A copy of a killed cluster can hold a write that the cluster then loses with its only disk. */
class UnconfirmedCopyTest {
  private static final App SHOP =
      App.named("shop")
          .saga(
              Saga.of(
                  "order",
                  Integer.class,
                  plan -> plan.awaitSignal("paid", Integer.class, Duration.ofHours(1))));

  private static final Request PAY = Request.signal("order", "o", "paid", Json.write(1));
  private static final Request CANCEL = Request.cancel("order", "o");

  private Cluster cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSagaThatEndedOnOneDiskAloneIsListed(boolean completesInTheCopy) throws IOException {
    start(3);
    Node leader = cluster.node(cluster.leaders().get(0).leader());
    Network.Trap loss = cluster.network().trap(frame -> frame.to() != frame.from());
    leader.submit(List.of(completesInTheCopy ? PAY : CANCEL), answers -> {});
    cluster.time().runFor(50);
    Snapshot copy = killAndCopy();

    loss.open();
    leader.disk().wipe();
    cluster.nodes().forEach(Node::start);
    cluster.time().runUntil(cluster::healthy, 60_000);
    ask(completesInTheCopy ? CANCEL : PAY);
    assertThat(status()).isEqualTo(completesInTheCopy ? "compensated" : "completed");

    List<JsonNode> listed = listedAfterRestoring(copy);
    assertThat(status()).isEqualTo(completesInTheCopy ? "completed" : "compensated");
    assertThat(listed).hasSize(1);
    assertThat(listed.getFirst().path("key").asString()).isEqualTo("o");
    assertThat(listed.getFirst().path("what").asString()).isEqualTo("reconcile");
    assertThat(listed.getFirst().path("reason").asString()).startsWith("it is " + status());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void oneWhoseEndWasAcknowledgedIsNot(int nodes) throws IOException {
    start(nodes);
    ask(CANCEL);

    assertThat(listedAfterRestoring(killAndCopy())).isEmpty();
    assertThat(status()).isEqualTo("compensated");
  }

  @Test
  void norIsOneThatEndedBeforeTheWriteInDoubt() throws IOException {
    start(3);
    ask(CANCEL);
    Node leader = cluster.node(cluster.leaders().get(0).leader());
    cluster.network().trap(frame -> frame.to() != frame.from());
    leader.submit(List.of(Request.start("order", "next", Json.write(1), 0)), answers -> {});
    cluster.time().runFor(50);

    assertThat(listedAfterRestoring(killAndCopy())).isEmpty();
  }

  private void start(int nodes) {
    cluster = new Cluster(SHOP, new Layout(nodes, 1, 1, Settings.DEFAULT), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    ask(Request.start("order", "o", Json.write(1), 0));
  }

  private Snapshot killAndCopy() throws IOException {
    cluster.nodes().forEach(Node::crash);
    return Snapshot.ofCopy(cluster);
  }

  private List<JsonNode> listedAfterRestoring(Snapshot copy) {
    cluster = new Cluster(SHOP, cluster.layout(), 2, null, copy);
    cluster.time().runUntil(cluster::healthy, 60_000);
    ask(new Request.ReleaseCalls(0, false));
    ask(new Request.EndRecovery(0, 0, false));
    return ask(new Request.ListStalled(0, "", 1000)).path("stalled").valueStream().toList();
  }

  private String status() {
    return ask(Request.inspect("order", "o")).path("status").asString();
  }

  private JsonNode ask(Request request) {
    return Json.tree(cluster.ask(cluster.node(0), request).body());
  }
}
