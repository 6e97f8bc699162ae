package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.storage.SimStorage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One node stays dead while others restart. */
class DeadNodeTest {
  private static final Settings SETTINGS = new Settings(Stage.RETENTION, 4 << 10, 8);

  enum Disk {
    SOUND,
    OLD,
    EMPTY
  }

  @ParameterizedTest
  @EnumSource
  void eachSurvivorInTurnRestartsAndServesUnaided(Disk disk) {
    Stage.play(
        3,
        stage -> {
          List<String> tapes = IntStream.range(0, 3).mapToObj(i -> stage.keyOn(i, "tape")).toList();
          List<Node> survivors = stage.others(stage.cluster.node(0));
          List<SimStorage.Image> old = survivors.stream().map(node -> node.disk().copy()).toList();
          stage.cluster.node(0).losePower();
          stage.time.runFor(3000);
          for (int turn = 0; turn < 2; turn++) {
            int first = 150 * turn + 1;
            tapes.forEach(tape -> stage.append(tape, first, first + 149)); // More than is retained.
            Node node = survivors.get(turn);
            node.losePower();
            stage.time.runFor(1000);
            if (disk == Disk.OLD) {
              node.disk().restore(old.get(turn));
            } else if (disk == Disk.EMPTY) {
              node.disk().wipe();
            }
            node.start();
            assertThat(stage.time.runUntil(node.host()::steady, 3000)).isTrue();
            assertThat(survivors).noneMatch(each -> each.host().health().safeToStop());
          }
          assertThat(tapes).allMatch(tape -> stage.marks(tape).equals(Stage.upTo(300)));
          stage.cluster.node(0).start();
          stage.finish();
          assertThat(stage.cluster.nodes()).allMatch(node -> node.host().health().safeToStop());
        });
  }

  @Test
  void bothSurvivorsReturnFromAPowerCut() {
    Stage.play(
        3,
        stage -> {
          stage.cluster.node(0).losePower();
          stage.time.runFor(3000);
          stage.append("t", 1, 300); // So that only a checkpoint has the decision.
          List<Node> survivors = stage.others(stage.cluster.node(0));
          survivors.forEach(Node::losePower);
          survivors.forEach(Node::start);
          assertThat(stage.time.runUntil(() -> survivors.stream().allMatch(Node::healthy), 2000))
              .isTrue();
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(300));
        });
  }

  @Test
  void theDeadNodesReplicasAreRebuiltThroughRestartsOfAllTheOthers() {
    Growth growth = new Growth(0, Duration.ofSeconds(6));
    Stage.play(
        new Layout(6, 2, 12, SETTINGS).with(growth, 0),
        stage -> {
          stage.append("t", 1, 20);
          Node dead = stage.cluster.node(1);
          dead.losePower();
          stage.time.runFor(3000);
          for (Node node : stage.others(dead)) {
            node.crash();
            stage.time.runFor(500);
            node.start();
            assertThat(stage.time.runUntil(node::saysHealthy, 5000)).isTrue();
            stage.time.runFor(1000);
          }
          stage.await(() -> stage.cluster.topology().shardsOn(dead.index()).isEmpty());
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(20));
        });
  }
}
