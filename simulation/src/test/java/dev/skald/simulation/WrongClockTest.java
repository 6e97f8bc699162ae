package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.simulation.lab.Alarm;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.lab.Trip;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong clock, on each node in turn, while the leader dies and returns. */
class WrongClockTest {
  private static final long PUNCTUAL_MILLIS = 500;

  @Test
  void aClockADayFastMakesNothingEarlyAcrossAFailover() {
    onEachNode(Duration.ofDays(1));
  }

  @Test
  void aClockTenMinutesSlowMakesNothingEarlyOrLateAcrossAFailover() {
    onEachNode(Duration.ofMinutes(-10));
  }

  @Test
  void aSlowLeaderWhoseOnlyPeerIsDelayedShortensNoDelay() {
    Stage.play(
        1,
        stage -> {
          Node leader = stage.leader(0);
          stage.others(leader).getFirst().crash();
          leader.setClockError(-600_000);
          Network.Trap slowLink = delayFramesTo(stage, leader, 400);
          stage.time.runFor(5000);
          long start = stage.time.trueMillis();
          Request ring =
              stage.client.call("alarm", "a", new Alarm.Repeat("r", 1, 60_000, 1, Flaw.NONE));
          assertThat(stage.cluster.ask(leader, ring).status()).isEqualTo(200);
          slowLink.open();
          leader.setClockError(0);
          stage.others(leader).getFirst().start();

          runUntil(stage, start + 60_000 - 50);
          assertThat(rings(stage)).isZero();
          runUntil(stage, start + 60_000 + PUNCTUAL_MILLIS);
          assertThat(rings(stage)).isEqualTo(1);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {5000, 86_400_000, -5000, -86_400_000})
  void aNewLeaderBesideADeadNodeKnowsWhichClockIsWrong(long error) {
    for (int node = 0; node < 3; node++) {
      int wrong = node;
      Stage.play(
          1,
          stage -> {
            stage.cluster.node(wrong).setClockError(error);
            stage.time.runFor(6000);
            Node leader = stage.leader(0);
            leader.crash();
            stage.time.runFor(10_000);

            assertTheTimeIsRight(stage, stage.others(leader).getFirst());
          });
    }
  }

  @Test
  void whileNothingShowsWhichClockIsWrongOnlyWorkThatNeedsTheTimeWaits() {
    Stage.play(
        1,
        stage -> {
          stage.cluster.node(2).crash();
          stage.time.runFor(10_000);
          Node fast = stage.cluster.node(1);
          fast.crash();
          fast.setClockError(Duration.ofDays(1).toMillis());
          fast.start();
          stage.time.runFor(10_000);

          Response refusal = stage.cluster.ask(fast, readTheTime(stage));
          assertThat(refusal.status()).isEqualTo(429);
          assertThat(refusal.body()).asString().contains("disagree about the time");
          stage.append("t", 1, 3);
          assertThat(stage.marks("t")).containsExactly(1, 2, 3);

          stage.cluster.node(2).start();
          stage.time.runFor(5000);
          assertTheTimeIsRight(stage, fast);
        });
  }

  /** With the third node down nobody replaces it, so what it proposes on waking commits. */
  @ParameterizedTest
  @ValueSource(longs = {3000, 120_000})
  void aLeaderThatWasSuspendedCommitsNoTimeFromThePast(long span) {
    Stage.play(
        1,
        stage -> {
          Node leader = stage.leader(0);
          stage.time.runFor(5000);
          stage.others(leader).getFirst().crash();
          stage.time.runFor(5000);
          Network.Trap loss = stage.network.trap(frame -> frame.to() != frame.from());
          leader.suspend(span);
          long start = stage.time.trueMillis();
          Request ring = readTheTime(stage);
          leader.submit(List.of(ring), answers -> {});
          stage.time.runFor(20);
          loss.open();
          stage.time.runFor(10_000);

          assertThat(stage.cluster.ask(leader, ring).status()).isEqualTo(200);
          assertThat(stage.client.state("alarm", "a", Alarm.class).armed().get("r").due() - 60_000)
              .isBetween(start, stage.time.trueMillis() + 100);
        });
  }

  private static Request readTheTime(Stage stage) {
    return stage.client.call("alarm", "a", new Alarm.Repeat("r", 1, 60_000, 1, Flaw.NONE));
  }

  private static void assertTheTimeIsRight(Stage stage, Node through) {
    long start = stage.time.trueMillis();
    assertThat(stage.cluster.ask(through, readTheTime(stage)).status()).isEqualTo(200);
    assertThat(stage.client.state("alarm", "a", Alarm.class).armed().get("r").due() - 60_000)
        .isBetween(start - 10, stage.time.trueMillis() + 100);
  }

  private static Network.Trap delayFramesTo(Stage stage, Node node, long millis) {
    return stage.network.trap(
        frame -> {
          boolean late = frame.to() == node.index() && frame.from() != node.index();
          if (late) {
            stage.time.afterMillis(millis, () -> stage.network.deliver(frame));
          }
          return late;
        });
  }

  private static void onEachNode(Duration error) {
    for (int node = 0; node < 3; node++) {
      int wrong = node;
      Stage.play(1, stage -> failOver(stage, stage.cluster.node(wrong), error));
    }
  }

  private static void failOver(Stage stage, Node wrong, Duration error) {
    wrong.setClockError(error.toMillis());
    stage.time.runFor(4000);
    long start = stage.time.trueMillis();
    Request keyed = stage.client.call("tape", "t", new Tape.Append(1, false, Flaw.NONE, ""));
    stage.client.askOk(keyed);
    stage.call("alarm", "a", new Alarm.Once("while down", 1, start + 4000, Flaw.NONE));
    stage.call("alarm", "a", new Alarm.Once("when back", 2, start + 15_000, Flaw.NONE));
    stage.start(Trip.APPROVED, "waits", Stage.trip(Trip.Leg.to("x"), Trip.Leg.to("x")));
    stage.await(() -> !stage.effects("x").isEmpty());

    Node leader = stage.leader(0);
    leader.crash();
    stage.others(leader).forEach(node -> node.suspect(leader.index()));
    runUntil(stage, start + Trip.SIGNAL_TIMEOUT.toMillis() - 100);
    Response report =
        stage.cluster.ask(
            stage.others(leader).getFirst(), Request.inspect("approvedTrip", "waits"));
    assertThat(Json.tree(report.body()).path("status").asString()).isEqualTo("running");

    runUntil(stage, start + 4000 + PUNCTUAL_MILLIS);
    if (wrong.index() == leader.index() || error.isPositive()) {
      assertThat(rings(stage)).isEqualTo(1);
    }
    leader.start();
    runUntil(stage, start + 15_000 - PUNCTUAL_MILLIS);
    assertThat(rings(stage)).isEqualTo(1);
    runUntil(stage, start + 15_000 + PUNCTUAL_MILLIS);
    assertThat(rings(stage)).isEqualTo(2);
    assertThat(stage.status(Trip.APPROVED, "waits")).isEqualTo("compensated");

    stage.finish();
    assertThat(stage.client.askOk(keyed).asInt()).isEqualTo(1);
    assertThat(stage.marks("t")).containsExactly(1);
    assertThat(stage.client.state("alarm", "a", Alarm.class))
        .isEqualTo(new Alarm(Map.of(), 2, List.of()));
  }

  private static void runUntil(Stage stage, long millis) {
    stage.time.runFor(Math.max(0, millis - stage.time.trueMillis()));
  }

  private static int rings(Stage stage) {
    return stage.client.state("alarm", "a", Alarm.class).rings();
  }
}
