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
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A suspended machine's clocks stand still, and only its peers can show that. */
class SuspendedStartTest {
  private static final Saga<Integer, Integer> ORDER =
      Saga.of(
          "order",
          Integer.class,
          plan -> plan.awaitSignal("paid", Integer.class, Duration.ofMinutes(1)));

  @Test
  void aSagaThatStartsBeforeAnyPeerIsHeardHasItsWholeTime() {
    assertThat(startAfterSuspension(5000)).isEqualTo("running");
  }

  @Test
  void evenIfAPeerDiesJustAsTheLeaderIsSuspended() {
    String status = startAfterSuspension(0);

    OpenBug.expect(
        "a saga expires early if a peer died as its leader was suspended",
        () -> assertThat(status).isEqualTo("running"),
        () -> assertThat(status).isEqualTo("compensated"));
  }

  private static String startAfterSuspension(long peerDeadMillis) {
    Cluster cluster =
        new Cluster(App.named("shop").saga(ORDER), new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    Node leader = cluster.node(cluster.leaders().get(0).leader());
    cluster.node((leader.index() + 1) % 3).crash();
    cluster.time().runFor(peerDeadMillis);
    Network.Trap loss = cluster.network().trap(frame -> frame.to() != frame.from());
    leader.suspend(3_600_000);
    Request start = Request.start("order", "o", Json.write(1), 0);
    leader.submit(List.of(start), answers -> {});
    cluster.time().runFor(20);
    loss.open();
    cluster.node((leader.index() + 1) % 3).start();
    cluster.time().runFor(20_000);

    return Json.tree(cluster.ask(leader, start).body()).path("status").asString();
  }
}
