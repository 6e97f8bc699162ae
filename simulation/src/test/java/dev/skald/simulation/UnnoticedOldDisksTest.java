package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.storage.SimStorage;
import dev.skald.testsupport.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks from the past that nothing left in the cluster can tell from current ones. */
class UnnoticedOldDisksTest {
  private static final Settings SETTINGS = new Settings(Stage.RETENTION, 4 << 10, 8);
  private static final Layout TRIO = new Layout(3, 1, 1, SETTINGS);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyKnownHistoryStopsAGivenUpNodeBesideAnOldDisk(boolean configured) {
    Stage.play(
        TRIO,
        1,
        stage -> {
          Node witness = stage.cluster.node(2);
          stage.append("t", 1, 3);
          stage.time.runFor(500);
          SimStorage.Image old = witness.disk().copy();
          Node lost = HistoriesTest.lose(stage, () -> stage.append("t", 4, 6));
          stage.append("t", 7, 8);
          assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);
          if (configured) {
            stage.cluster.setKnownHistory(witness.host().clusterMap().history());
          }
          stage.others(lost).forEach(Node::crash);

          witness.disk().restore(old);
          witness.start();
          lost.start();
          stage.time.runFor(30_000);

          if (configured) {
            assertThat(stage.cluster.leaders()).isEmpty();
            stage.cluster.node(1).start();
            assertThat(stage.marks("t")).containsExactly(1, 2, 3, 7, 8);
            return;
          }
          expectNoAnswerWithout(
              stage,
              witness,
              8,
              "A node that was given up and an old disk look like nodes whose third has died");
        });
  }

  @Test
  void twoDisksFromBeforeTheGroupGrewToFiveWaitForTheOthers() {
    Stage.play(
        new Layout(5, 1, 1, SETTINGS),
        1,
        stage -> {
          List<Node> trio =
              stage.cluster.topology().shardOf(0).nodes().stream()
                  .map(stage.cluster::node)
                  .toList();
          List<Node> pair = trio.subList(0, 2);
          trio.getLast().crash();
          stage.time.runFor(5000);
          stage.append("t", 1, 3);
          stage.time.runFor(500);
          List<SimStorage.Image> old = pair.stream().map(node -> node.disk().copy()).toList();
          trio.getLast().start();
          stage.world.awaitHealth();
          new Reshaper(stage.cluster).keep(5);
          stage.await(() -> stage.cluster.topology().shardOf(0).nodes().size() == 5);
          stage.append("t", 4, 6);
          pair.forEach(Node::crash);
          pair.forEach(node -> node.disk().restore(old.get(pair.indexOf(node))));
          var unused = stage.network.isolate(pair.stream().map(Node::index).toList());

          pair.forEach(Node::start);
          stage.time.runFor(10_000);

          expectNoAnswerWithout(
              stage,
              pair.getFirst(),
              6,
              "Two old disks that are cut off look like a group of three with its third left out");
        });
  }

  /** The node should refuse the read, or else show {@code mark}, which was acknowledged. */
  private static void expectNoAnswerWithout(Stage stage, Node node, int mark, String bug) {
    Response read = stage.cluster.ask(node, Request.read("tape", "t"));
    OpenBug.expect(
        bug,
        () -> {
          if (read.status() == 200) {
            assertThat(Client.stateOf(read, Tape.class).marks()).contains(mark);
          }
        },
        () -> assertThat(Client.stateOf(read, Tape.class).marks()).startsWith(1, 2, 3));
  }
}
