package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.storage.SimStorage;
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
          // This is a stated limit: the two look like nodes whose third has died.
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(6));
        });
  }
}
