package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.shard.ShardStatus;
import dev.skald.model.wire.Bytes;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Zones as regions: z1 is 5 ms from z0, and z2 is 70 ms from both. */
class RegionsTest {
  private static final int SHARDS = 4;

  @Test
  void theHomeRegionIsCutOffASurvivorRestartsAndTheRegionReturns() {
    Stage.play(
        layout(5),
        stage -> {
          stretch(stage);
          Writers writers = new Writers(stage);
          awaitLeadersIn(stage, 0);
          writers.takeLongestMillis();

          Runnable mend = stage.network.isolate(stage.network.nodesIn("z0"));
          stage.time.runFor(5000);
          assertThat(writers.takeLongestMillis()).isLessThan(3000);
          awaitLeadersIn(stage, 1);

          Node survivor = stage.cluster.node(1);
          survivor.crash();
          survivor.start();
          stage.await(survivor::healthy);
          assertThat(writers.takeLongestMillis()).isLessThan(3000);

          mend.run();
          awaitLeadersIn(stage, 0);
          assertThat(writers.takeLongestMillis()).isLessThan(1000);
          writers.audit();
        });
  }

  @Test
  void theHomeMovesWithNoFailedRequest() {
    Stage.play(
        layout(5),
        1,
        stage -> {
          stretch(stage);
          Writers writers = new Writers(stage);
          for (int zone : List.of(1, 2, 0)) {
            stage.time.runFor(3000);
            stage.client.askOk(Request.cluster("home", "z" + zone, Bytes.EMPTY));
            awaitLeadersIn(stage, zone);
          }
          stage.await(
              () -> stage.cluster.topology().shards().stream().allMatch(s -> isLedFrom(s, 0)));
          assertThat(writers.failures()).isZero();
          assertThat(writers.takeLongestMillis()).isLessThan(1000);
          for (String wrong : List.of("z1,z9", "")) {
            assertThat(stage.client.ask(Request.cluster("home", wrong, Bytes.EMPTY)).body())
                .asString()
                .contains("only these: z0, z1, z2");
          }
          writers.audit();
        });
  }

  @Test
  void distanceIsNotSlownessButASlowHostFarAwayStillIs() {
    for (int copies : List.of(3, 5)) {
      Stage.play(
          layout(copies),
          copies,
          stage -> {
            stretch(stage);
            new Writers(stage);
            stage.time.runFor(15_000); // Links that have only just become long look slow at first.
            for (int look = 0; look < 100; look++) {
              stage.time.runFor(100);
              assertThat(stage.cluster.nodes()).noneMatch(node -> node.host().health().slow());
            }

            Node far = stage.cluster.node(2);
            far.disk().setSlowdown(200);
            stage.await(() -> far.host().health().slow());
          });
    }
  }

  private static boolean isLedFrom(ShardSpec shard, int zone) {
    return shard.nodes().getFirst() % 3 == zone;
  }

  private static void awaitLeadersIn(Stage stage, int zone) {
    stage.await(
        () -> {
          Collection<ShardStatus> led = stage.cluster.leaders().values();
          return led.size() == SHARDS && led.stream().allMatch(shard -> shard.leader() % 3 == zone);
        });
  }

  private static void stretch(Stage stage) {
    stage.network.keepOrder();
    stage.network.setDistance("z0", "z1", 5);
    stage.network.setDistance("z0", "z2", 70);
    stage.network.setDistance("z1", "z2", 70);
  }

  private static Layout layout(int copies) {
    return new Layout(copies, 1, SHARDS, new Settings(Stage.RETENTION, 16 << 10, 8))
        .with(new Growth(0, Growth.DEFAULT_REBUILD_AFTER), 3)
        .withCopies(copies)
        .withHome(List.of("z0", "z1"));
  }
}
