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
    Cluster cluster =
        new Cluster(App.named("shop").saga(ORDER), new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    Node leader = cluster.node(cluster.leaders().get(0).leader());
    cluster.node((leader.index() + 1) % 3).crash();
    cluster.time().runFor(5000);
    Network.Trap loss = cluster.network().trap(frame -> frame.to() != frame.from());
    leader.suspend(3_600_000);
    Request start = Request.start("order", "o", Json.write(1), 0);
    leader.submit(List.of(start), answers -> {});
    cluster.time().runFor(20);
    loss.open();
    cluster.node((leader.index() + 1) % 3).start();
    cluster.time().runFor(20_000);

    var saga = Json.tree(cluster.ask(leader, start).body());
    OpenBug.expect(
        "a saga that starts just after a suspension expires early",
        () -> assertThat(saga.path("status").asString()).isEqualTo("running"),
        () ->
            assertThat(saga.path("reason").asString())
                .isEqualTo("its signal did not come in time"));
  }
}
