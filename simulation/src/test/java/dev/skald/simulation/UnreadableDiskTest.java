package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that fail on every node at once, with nothing damaged. */
class UnreadableDiskTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void replicasWaitUntilTheirStoresCanBeReadAndLoseNothing(int nodes) {
    Stage.play(
        layout(nodes),
        stage -> {
          stage.append("t", 1, 12);
          stage.cluster.nodes().forEach(node -> node.disk().setUnreadable(true));
          for (int round = 0; round < 6; round++) {
            Node any = stage.cluster.node(round % nodes);
            assertThat(stage.cluster.ask(any, Request.read("tape", "cold")).status())
                .isIn(429, 503);
            stage.time.runFor(2000);
          }
          assertThat(stage.cluster.describe()).contains("waiting until its store can be read");

          stage.cluster.nodes().forEach(node -> node.disk().setUnreadable(false));
          stage.append("t", 13, 14);
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(14));
          stage.finish();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aLogThatCantBeReadForAWhileIsNotTakenToEndThere(int nodes) {
    Stage.play(
        layout(nodes),
        stage -> {
          stage.append("t", 1, 1);
          stage.cluster.nodes().forEach(Node::crash);
          for (Node node : stage.cluster.nodes()) {
            node.start();
            node.disk().setLogUnreadable(true);
          }
          stage.time.runFor(5000);

          stage.cluster.nodes().forEach(node -> node.disk().setLogUnreadable(false));
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(1));
          stage.finish();
        });
  }

  private static Layout layout(int nodes) {
    return new Layout(nodes, 1, 1, new Settings(Stage.RETENTION, 16 << 10, 8));
  }
}
