package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.simulation.lab.Alarm;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Lab;
import dev.skald.simulation.lab.Relay;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.lab.Trip;
import dev.skald.testkit.cluster.Layout;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Code that fails changes nothing, holds up nobody else, and shows its cause. One shard has it all.
 */
class FailingHandlersTest {
  private static final int ALWAYS = Integer.MAX_VALUE;

  @Test
  void aHandlerThatThrowsChangesNothingAndTellsItsCaller() {
    Stage.play(
        1,
        stage -> {
          Tape.Append flawed = new Tape.Append(9, false, Flaw.throwing("broken", ALWAYS), "");
          Response answer =
              stage.cluster.ask(stage.leader(0), stage.client.call("tape", "t", flawed));
          assertThat(answer.status()).isEqualTo(500);
          assertThat(new String(answer.body(), UTF_8)).contains("flaw broken");
          stage.append("t", 1, 2);
          assertThat(stage.marks("t")).containsExactly(1, 2);
          stage.finish();
        });
  }

  @Test
  void anEventThatThrowsHoldsBackOnlyItsOwnSender() {
    Stage.play(
        1,
        stage -> {
          stage.call("relay", "ann", new Relay.Emit("hub", 3, Flaw.throwing("poison", 9), 0));
          stage.call("relay", "ann", new Relay.Emit("hub", 2, Flaw.NONE, 0));
          stage.call("relay", "bob", new Relay.Emit("hub", 4, Flaw.NONE, 0));
          stage.time.runFor(1000);
          stage.blackout();
          assertThat(stage.client.state("relay", "hub", Relay.class).heard())
              .isEqualTo(Map.of("bob", 4));
          assertThat(stage.stalled()).contains("hub", "flaw poison");

          stage.finish();
          assertThat(stage.client.state("relay", "hub", Relay.class))
              .isEqualTo(new Relay(Map.of(), Map.of("ann", 5, "bob", 4), List.of()));
        });
  }

  @Test
  void aFailingObjectThatIsFloodedThrottlesItsSenderAndLosesNothing() {
    Stage.play(
        1,
        stage -> {
          stage.call("relay", "ann", new Relay.Emit("hub", 1, Flaw.throwing("poison", ALWAYS), 0));
          Relay.Emit flood = new Relay.Emit("hub", 500, Flaw.NONE, 0);
          int sent = 1;
          while (stage
                  .cluster
                  .ask(stage.leader(0), stage.client.call("relay", "ann", flood))
                  .status()
              == 200) {
            sent += flood.count();
            assertThat(sent).isLessThan(20_000);
          }
          stage.call("relay", "ann", new Relay.Emit("bob", 1, Flaw.NONE, 0));
          stage.await(() -> !stage.client.state("relay", "bob", Relay.class).heard().isEmpty());

          Lab.mend("poison");
          stage.blackout();
          stage.finish();
          assertThat(stage.client.state("relay", "hub", Relay.class))
              .isEqualTo(new Relay(Map.of(), Map.of("ann", sent), List.of()));
        });
  }

  @Test
  void aHandlerThatNeverReturnsIsNotRunAgainUntilAnOperatorRetriesIt() {
    Stage.play(
        1,
        stage -> {
          stage.call("relay", "ann", new Relay.Emit("hub", 3, Flaw.hanging("loop", ALWAYS), 0));
          stage.await(() -> stage.stalled().contains("did not return"));
          int hangs = Lab.runs("loop");
          assertThat(hangs).isEqualTo(1);
          stage.append("t", 1, 3);
          stage.blackout();
          stage.time.runFor(20_000);
          assertThat(Lab.runs("loop")).isEqualTo(hangs);
          assertThat(stage.stalled()).contains("hub", "did not return");
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(3));

          Lab.mend("loop");
          stage.client.askOk(Request.retry("relay", "hub"));
          stage.finish();
          assertThat(stage.client.state("relay", "hub", Relay.class))
              .isEqualTo(new Relay(Map.of(), Map.of("ann", 3), List.of()));
        });
  }

  @Test
  void oneRetryOfAHandlerThatStillHangsCostsOneThread() {
    Stage.play(
        1,
        stage -> {
          stage.call("relay", "ann", new Relay.Emit("hub", 1, Flaw.hanging("loop", ALWAYS), 0));
          stage.await(() -> stage.stalled().contains("did not return"));

          Request retry = Request.retry("relay", "hub");
          assertThat(stage.cluster.ask(stage.leader(0), retry).status()).isEqualTo(200);
          stage.time.runFor(5000);

          assertThat(Lab.runs("loop")).isEqualTo(2);
          assertThat(stage.stalled()).contains("did not return");
        });
  }

  @Test
  void aRetriedObjectIsNotQuarantinedAgainByAReplicaThatSawItHang() {
    // With slow handlers the watchdog is late, so that several replicas see it.
    Stage.play(
        new Layout(3, 2, 1, new Settings(Stage.RETENTION, 4 << 10, 8), true),
        stage -> {
          stage.call("relay", "ann", new Relay.Emit("hub", 1, Flaw.hanging("loop", ALWAYS), 0));
          stage.await(() -> stage.stalled().contains("did not return"));
          stage.time.runFor(5000);
          Lab.mend("loop");
          stage.client.askOk(Request.retry("relay", "hub"));
          stage.finish();

          stage.leader(0).crash();
          stage.time.runFor(3000);
          assertThat(stage.stalled()).isEmpty();
        });
  }

  @Test
  void anUndoThatKeepsFailingStallsItsSagaAndIsNeverSkipped() {
    Stage.play(
        1,
        stage -> {
          Trip.Leg stuck = new Trip.Leg("x", false, Flaw.NONE, Flaw.throwing("undo", 12));
          Trip.Leg refused = new Trip.Leg("y", true, Flaw.NONE, Flaw.NONE);
          stage.start(Trip.DIRECT, "stuck", Stage.trip(stuck, refused));
          stage.await(() -> Lab.runs("undo") >= 8);
          JsonNode report = stage.report(Trip.DIRECT, "stuck");
          assertThat(report.path("status").asString()).isEqualTo("compensating");
          assertThat(report.path("stalled").toString()).contains("flaw undo");
          assertThat(stage.effects("x")).containsExactly("first");

          stage.start(Trip.DIRECT, "other", Stage.trip(Trip.Leg.to("x"), Trip.Leg.to("y")));
          assertThat(stage.awaitEnd(Trip.DIRECT, "other")).isEqualTo("completed");
          assertThat(stage.awaitEnd(Trip.DIRECT, "stuck")).isEqualTo("compensated");
          stage.finish();
          assertThat(stage.effects("x")).containsExactly("first", "first", "undo first");
        });
  }

  @Test
  void aScheduleWhoseHandlerFailsTwentyTimesFiresOnce() {
    Stage.play(
        1,
        stage -> {
          long now = stage.time.trueMillis();
          stage.call(
              "alarm", "a", new Alarm.Once("flaky", 1, now + 100, Flaw.throwing("ring", 20)));
          stage.call("alarm", "a", new Alarm.Once("sound", 2, now + 200, Flaw.NONE));
          stage.await(() -> Lab.runs("ring") >= 10);
          assertThat(stage.client.state("alarm", "a", Alarm.class).armed())
              .containsOnlyKeys("flaky");
          assertThat(stage.stalled()).contains("flaky", "flaw ring");

          stage.finish();
          assertThat(Lab.runs("ring")).isEqualTo(21);
          assertThat(stage.client.state("alarm", "a", Alarm.class))
              .isEqualTo(new Alarm(Map.of(), 2, List.of()));
        });
  }
}
