package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.Releases.V1;
import dev.skald.testkit.Releases.V2;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import org.junit.jupiter.api.Test;

/** A build that lacks a request's code must not deny that another build has run it. */
class RepeatAfterRollbackTest {
  private final Cluster cluster =
      new Cluster(V2.app(), new Layout(3, 1, 1, Settings.DEFAULT), 1, null);

  @Test
  void aCallGetsItsFirstAnswerThoughItsHandlerOrTypeIsGone() {
    Request bonus = Request.invoke("card", "c", "bonus", Json.write(new V2.Card.Bonus()), "k");
    assertThat(ask(bonus)).isEqualTo(200);
    install(V1.app());
    assertThat(ask(bonus)).isEqualTo(200);
    assertThat(ask(Request.invoke("card", "c", "bonus", bonus.body(), "new"))).isIn(404, 429, 503);
    install(App.named("shop").object("other", new V1.Card(0)));
    assertThat(ask(bonus)).isEqualTo(200);
  }

  @Test
  void aStartReportsItsSagaThoughItsTypeIsGone() {
    Request gift = Request.start("gift", "g", Json.write(new V1.Order("c", 1)), 0);
    assertThat(ask(gift)).isEqualTo(202);
    install(V1.app());
    assertThat(ask(gift)).isEqualTo(202);
  }

  private void install(App build) {
    for (Node node : cluster.nodes()) {
      node.install(build);
      node.crash();
      node.start();
    }
  }

  private int ask(Request request) {
    assertThat(cluster.time().runUntil(cluster::healthy, 60_000)).isTrue();
    return cluster.ask(cluster.node(0), request).status();
  }
}
