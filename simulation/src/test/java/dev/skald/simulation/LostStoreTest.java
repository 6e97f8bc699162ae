package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Snapshot;
import dev.skald.testkit.storage.SimStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica has lost its store, and its log holds the only copy of the last write. */
class LostStoreTest {
  private static final Layout TRIO = new Layout(3, 1, 1, new Settings(Stage.RETENTION, 4 << 10, 8));

  /** A third node that has been dead for some seconds is left out, and need not return. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 5000", "false, 5000"})
  void theLastWriteSurvivesBesideAnOldDisk(boolean leaderLosesStore, long thirdDeadMillis) {
    Stage.play(
        TRIO,
        1,
        stage -> {
          stage.append("t", 1, 20);
          stage.time.runFor(5000);
          trimLogs(stage);
          Node leader = stage.leader(0);
          Node follower = stage.others(leader).getFirst();
          Node third = stage.others(leader).getLast();
          Node storeless = leaderLosesStore ? leader : follower;
          Node rolledBack = leaderLosesStore ? follower : leader;
          third.crash();
          stage.time.runFor(thirdDeadMillis);
          SimStorage.Image old = rolledBack.disk().copy();
          Request last = stage.client.call("tape", "t", new Tape.Append(21, false, Flaw.NONE, ""));
          assertThat(stage.cluster.ask(leader, last).status()).isEqualTo(200);
          leader.crash();
          follower.crash();

          storeless.disk().loseStore(0);
          rolledBack.disk().restore(old);
          leader.start();
          follower.start();
          if (thirdDeadMillis == 0) {
            third.start();
          }
          stage.time.runFor(10_000);

          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(21));
          third.start();
        });
  }

  @Test
  void soItDoesInACopyOfTheDisks() {
    Stage.play(
        TRIO,
        stage -> {
          stage.append("t", 1, 20);
          stage.time.runFor(5000);
          trimLogs(stage);
          Node leader = stage.leader(0);
          Node follower = stage.others(leader).getFirst();
          stage.others(leader).getLast().crash();
          SimStorage.Image old = follower.disk().copy();
          Request last = stage.client.call("tape", "t", new Tape.Append(21, false, Flaw.NONE, ""));
          assertThat(stage.cluster.ask(leader, last).status()).isEqualTo(200);
          leader.crash();
          follower.crash();
          leader.disk().loseStore(0);
          follower.disk().restore(old);

          Snapshot copy = StoppedCopyTest.copyOf(stage);

          Client restored = new Client(new Cluster(stage.cluster.app(), TRIO, 1, null, copy));
          assertThat(restored.state("tape", "t", Tape.class).marks()).isEqualTo(Stage.upTo(21));
          stage.cluster.nodes().forEach(Node::start);
        });
  }

  /** Otherwise a log could rebuild its own store. */
  private static void trimLogs(Stage stage) {
    for (int pass = 0; pass < 3; pass++) {
      stage.cluster.nodes().forEach(node -> node.disk().eraseLog());
      stage.time.runFor(1000);
    }
  }
}
