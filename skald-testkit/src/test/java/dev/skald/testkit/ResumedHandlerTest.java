package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Hang;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResumedHandlerTest {
  public record Door() {
    @Exposed
    public record Open(boolean stuck) implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        if (stuck) {
          Hang.thisTurn();
        }
        return door;
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("doors").object("door", new Door()),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);

  @Test
  void aNodeThatWasAFollowerAtTheResumptionDoesNotPauseItAgain() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    Node first = leader();
    for (int i = 0; i < 8; i++) {
      open("stuck" + i, true);
      cluster.time().runFor(2000);
    }
    assertThat(Caller.detail(open("sound", false))).contains("paused");

    first.pause();
    cluster.time().runFor(3000);
    Node other = cluster.node((first.index() + 1) % 3);
    assertThat(
            cluster
                .ask(other, new Request.Pause(0, Request.Pause.Verb.RESUME, "door", "open"))
                .status())
        .isEqualTo(200);
    first.resume();
    cluster.time().runFor(2000);
    cluster.time().runUntil(() -> first.host().leading() > 0, 120_000);

    assertThat(leader()).isSameAs(first);
    assertThat(open("sound", false).status()).isEqualTo(200);
  }

  @Test
  void aFirstHangHoldsUpNoOtherObject() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    cluster
        .node(0)
        .submit(
            List.of(Request.invoke("door", "stuck", "open", Json.write(new Door.Open(true)), "k")),
            answers -> {});
    cluster.time().runFor(20);
    long began = cluster.time().micros();

    open("sound", false);

    long micros = cluster.time().micros() - began;
    OpenBug.expect(
        "A handler's first hang on a node stops its loop until the time-out",
        () -> assertThat(micros).isLessThan(200_000),
        () -> assertThat(micros).isBetween(500_000L, 700_000L));
  }

  private Node leader() {
    return cluster.nodes().stream()
        .filter(node -> node.host().leading() > 0)
        .findAny()
        .orElseThrow();
  }

  private Response open(String door, boolean stuck) {
    return cluster.ask(
        cluster.node(0),
        Request.invoke("door", door, "open", Json.write(new Door.Open(stuck)), "k"));
  }
}
