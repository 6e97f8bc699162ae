package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.History;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.storage.SimStorage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What was lost with a node that an operator gave up never mixes with what came after. */
class HistoriesTest {
  @Test
  void aNodeThatWasGivenUpIsRebuiltWhenItReturnsAndUndoesNothing() {
    Stage.play(
        1,
        stage -> {
          Node lost = giveUpTheOnlyCopy(stage);
          stage.append("t", 7, 8);

          lost.start();
          stage.world.awaitHealth();

          stage.await(() -> stage.leader(0).equals(lost));
          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);
          stage.finish();
        });
  }

  @Test
  void itGivesNoVoteEvenIfItsPeersHaveRestartedSince() {
    Stage.play(
        1,
        stage -> {
          Node lost = giveUpTheOnlyCopy(stage);
          stage.append("t", 7, 8);
          List<Node> others = stage.others(lost);
          others.forEach(Node::losePower);

          lost.start();
          others.getFirst().start();
          stage.time.runFor(10_000);

          assertThat(stage.cluster.leaders()).isEmpty();
          others.getLast().start();
          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);
          stage.finish();
        });
  }

  @Test
  void itsDiskFromThenIsSetAsideAgainIfItIsPutBackLater() {
    Stage.play(
        1,
        stage -> {
          Node lost = giveUpTheOnlyCopy(stage);
          SimStorage.Image then = lost.disk().copy();
          lost.start();
          stage.world.awaitHealth();
          stage.append("t", 7, 8);

          lost.crash();
          lost.disk().restore(then);
          lost.start();
          stage.world.awaitHealth();

          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);
          stage.finish();
        });
  }

  @Test
  void aNodeThatOnlyMissedTheNewsKeepsItsData() {
    Stage.play(
        new Layout(5, 1, 5, new Settings(Stage.RETENTION, 4 << 10, 8)),
        stage -> {
          Node lost = stage.cluster.node(0);
          Node away = stage.cluster.node(3);
          away.crash();
          stage.time.runFor(5000);
          lost.crash();
          stage.cluster.assumeLost(lost, stage.cluster.nodes().stream().filter(Node::up).toList());
          stage.time.runFor(1000);

          away.start();
          stage.await(() -> historyOf(away).depth() == 1);
          lost.start();
          stage.finish();

          assertThat(away.starts()).isEqualTo(2);
          assertThat(lost.starts()).as("it starts once more, to find its disk empty").isEqualTo(3);
        });
  }

  @Test
  void nodesOfUnrelatedHistoriesIgnoreEachOtherAndKeepWhatTheyHave() {
    Stage.play(
        1,
        stage -> {
          Node lost = giveUpTheOnlyCopy(stage);
          stage.append("t", 7, 8);
          List<Node> others = stage.others(lost);
          Runnable reconnect = stage.network.isolate(List.of(lost.index()));
          lost.start();
          stage.cluster.assumeLost(others.getFirst(), List.of(lost));
          stage.time.runFor(1000);
          var rows = lost.disk().position(0);
          List<Integer> starts = stage.cluster.nodes().stream().map(Node::starts).toList();

          reconnect.run();
          stage.time.runFor(60_000);

          assertThat(stage.cluster.nodes().stream().map(Node::starts)).isEqualTo(starts);
          assertThat(lost.host().unrelatedPeers()).hasSize(2);
          assertThat(others.getFirst().host().unrelatedPeers()).containsExactly(lost.index());
          assertThat(lost.saysHealthy()).isFalse();
          assertThat(lost.disk().position(0)).isGreaterThanOrEqualTo(rows);
          assertThat(stage.cluster.ask(lost, Request.read("tape", "t")).status()).isIn(429, 503);
          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);

          lost.crash();
          lost.disk().wipe();
          lost.start();
          stage.finish();
          stage.await(() -> others.getFirst().host().unrelatedPeers().isEmpty());
        });
  }

  /** Marks 4 to 6 are lost with the node that this gives, which would like to lead. */
  private static Node giveUpTheOnlyCopy(Stage stage) {
    stage.append("t", 1, 3);
    Node lost = lose(stage, () -> stage.append("t", 4, 6));
    assertThat(stage.marks("t")).containsExactly(1, 2, 3);
    return lost;
  }

  /** Loses whatever {@code doomed} writes, and gives the node that still has it. */
  private static Node lose(Stage stage, Runnable doomed) {
    List<Node> nodes = stage.cluster.nodes();
    Node lost = nodes.getFirst();
    stage.time.runFor(500);
    nodes.get(1).crash();
    doomed.run();
    stage.time.runFor(3000);
    lost.crash();
    nodes.get(2).crash();
    nodes.get(2).disk().wipe();
    List.of(nodes.get(1), nodes.get(2)).forEach(Node::start);
    stage.cluster.assumeLost(lost, nodes.subList(1, nodes.size()));
    return lost;
  }

  private static History historyOf(Node node) {
    return node.host().clusterMap().history();
  }
}
