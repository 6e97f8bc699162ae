package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Relay;
import dev.skald.simulation.lab.Tape;
import dev.skald.testkit.cluster.Node;
import org.junit.jupiter.api.Test;

/** Damage is reported and repaired from peers, and a full disk costs only time. */
class BadDisksTest {
  @Test
  void damageInALogIsReportedAndRepairedFromPeers() {
    Stage.play(
        1,
        stage -> {
          stage.append("t", 1, 30);
          Node victim = stage.leader(0);
          // Most of the log's files hold nothing that is needed, so a round of flips can miss.
          for (int round = 0;
              round < 5 && stage.trace.stream().noneMatch(BadDisksTest::reportsDamage);
              round++) {
            victim.crash();
            for (int flips = 0; flips < 20; flips++) {
              victim.disk().damageLog();
            }
            victim.start();
          }
          assertRepaired(stage, victim, 30);
        });
  }

  @Test
  void aDamagedSnapshotIsReportedAndNeverReachesAPeer() {
    Stage.play(
        1,
        stage -> {
          Node victim = stage.leader(0);
          Node laggard = stage.others(victim).getFirst();
          laggard.crash();
          // More than any log keeps. Once a restart has emptied memory, the laggard needs a
          // snapshot.
          stage.append("t", 1, 400);
          FinalState.awaitCheckpoints(stage.cluster);
          victim.disk().damageStore(stage.id(0));
          stage.blackout();
          stage.await(() -> !victim.disk().holdsDamage());
          assertRepaired(stage, victim, 400);
        });
  }

  private static void assertRepaired(Stage stage, Node victim, int marks) {
    stage.finish();
    assertThat(stage.trace).anyMatch(BadDisksTest::reportsDamage);
    stage.trace.clear();
    stage.blackout();
    stage.finish();
    assertThat(stage.trace).noneMatch(BadDisksTest::reportsDamage);
    stage.others(victim).getFirst().crash();
    assertThat(stage.marks("t")).isEqualTo(Stage.upTo(marks));
  }

  @Test
  void damageInAnyRowThatANewLeaderReadsIsRepaired() {
    for (int flips = 1; flips <= 8; flips++) {
      int choice = flips;
      Stage.play(
          1,
          stage -> {
            stage.call("relay", "ann", new Relay.Emit("bob", 1, Flaw.NONE, 0));
            stage.finish();
            // Each flip replaces the last, so that every one of the few rows gets its turn.
            for (int flip = 0; flip < choice; flip++) {
              stage.cluster.node(0).disk().damageStore(stage.id(0));
            }
            // Its own sync, rather than a frame, is then what makes it the leader.
            stage.cluster.node(0).disk().setSlowdown(20);
            stage.blackout();
            assertThat(stage.client.state("relay", "bob", Relay.class).heard())
                .containsEntry("ann", 1);
          });
    }
  }

  private static boolean reportsDamage(String line) {
    return line.matches("(?s).* (WARN|ERROR) .*[Dd]amage.*");
  }

  @Test
  void aLeaderThatCanGiveNoSnapshotMakesWayUntilItCan() {
    Stage.play(
        1,
        stage -> {
          Node first = stage.leader(0);
          Node emptied = stage.others(first).getFirst();
          emptied.crash();
          emptied.disk().wipe();
          stage.append("t", 1, 400);
          FinalState.awaitCheckpoints(stage.cluster);
          first.crash();
          first.start();
          stage.time.runFor(8000);
          assertThat(stage.leader(0)).isEqualTo(first);

          first.disk().setExportsFail(true);
          emptied.start();
          stage.await(emptied::healthy);
          stage.time.runFor(20_000);
          assertThat(stage.leader(0)).isNotEqualTo(first);

          first.disk().setExportsFail(false);
          stage.await(() -> stage.leader(0).equals(first));
          stage.finish();
        });
  }

  @Test
  void oneFullDiskStopsNothing() {
    Stage.play(
        1,
        stage -> {
          Node full = stage.leader(0);
          full.disk().setFull(true);
          stage.append("t", 1, 20);
          assertThat(stage.cluster.status(full).getFirst().trouble()).isNotEmpty();
          assertThat(full.saysHealthy()).isFalse();

          full.disk().setFull(false);
          stage.finish();
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(20));
        });
  }

  @Test
  void fullDisksRefuseWritesClearlyAndRecoverWhenSpaceReturns() {
    Stage.play(
        1,
        stage -> {
          stage.append("t", 1, 2);
          stage.cluster.nodes().forEach(node -> node.disk().setFull(true));
          Request write = stage.client.call("tape", "t", new Tape.Append(3, false, Flaw.NONE, ""));
          assertThat(stage.cluster.ask(stage.cluster.node(0), write).status()).isIn(429, 503);
          stage.time.runFor(3000);
          for (Node node : stage.cluster.nodes()) {
            Response refusal = stage.cluster.ask(node, write);
            assertThat(refusal.status()).isIn(429, 503);
            assertThat(new String(refusal.body(), UTF_8)).contains("the simulated disk is full");
          }

          stage.cluster.nodes().forEach(node -> node.disk().setFull(false));
          assertThat(stage.client.askOk(write).asInt()).isEqualTo(3);
          stage.finish();
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(3));
        });
  }
}
