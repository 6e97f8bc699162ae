package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Order;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster of one node, which has no peer to wake it or to tell it of splits. */
class LoneNodeTest {
  private static final Settings SETTINGS = new Settings(Stage.RETENTION, 4 << 10, 8);
  private static final List<String> TAPES = IntStream.range(0, 40).mapToObj(i -> "t" + i).toList();

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "damaged beyond use")
  void everyShardIsServedAfterTheMapIsLost(String map) {
    Stage.play(
        new Layout(3, 2, 2, SETTINGS),
        stage -> {
          TAPES.forEach(tape -> stage.append(tape, 1, 1));
          for (int shard : new int[] {0, 1, 0}) {
            split(stage, shard);
          }
          Cluster lone =
              new Cluster(
                  stage.cluster.app(), new Layout(1, 3, 2, SETTINGS), 1, null, stage.backUp());
          Node node = lone.node(0);
          Client client = new Client(lone);

          for (int mark = 2; mark <= 4; mark++) {
            assertThat(lone.time().runUntil(lone::healthy, 10_000)).as(lone.describe()).isTrue();
            for (String tape : TAPES) {
              Tape.Append append = new Tape.Append(mark, false, Flaw.NONE, "");
              client.askOk(stage.client.call("tape", tape, append));
            }
            List<ShardSpec> shards = node.host().clusterMap().topology().shards();
            assertThat(shards).hasSize(5).allMatch(shard -> shard.isOn(0));
            node.crash();
            if (mark <= 3) {
              node.disk().putMap(map == null ? null : map.getBytes(UTF_8));
            }
            node.start();
          }
          assertThat(client.states("tape", TAPES, Tape.class))
              .allSatisfy(tape -> assertThat(tape.marks()).containsExactly(1, 2, 3, 4));
        });
  }

  @Test
  void aSplitThatTheMapHasMissedEndsAfterARestart() {
    Stage.play(
        new Layout(1, 3, 1, SETTINGS),
        stage -> {
          split(stage, 0);
          split(stage, 0);
          Node node = stage.cluster.node(0);
          byte[] before = node.disk().map();
          // This upper half is the fourth store, but its split gave it the third loop.
          int upper = stage.cluster.topology().shards().get(2).upperHalf().id();
          beginSplit(stage, 2);
          assertThat(stage.time.runUntil(() -> node.disk().position(upper).index() > 0, 1000))
              .isTrue();
          node.crash();
          node.disk().putMap(before);
          node.start();

          // It is more than a shard may hold unsaved, and none is saved until the copy is seen.
          String tape = stage.keyOn(2, "tape");
          stage.append(tape, 1, 20);
          assertThat(stage.marks(tape)).isEqualTo(Stage.upTo(20));
          stage.finish();
        });
  }

  @Test
  void aReadDoesNotWaitForTheNextTick() {
    Shop shop = new Shop(1, 1, 500, 1);
    Shop.Stream reads = shop.stream(id -> Request.read("wallet", id)).rate(20);

    Shop.Period period = shop.run(10);
    shop.run(1);

    assertThat(reads.p99(period)).isLessThan(5);
  }

  private static void split(Stage stage, int ordinal) {
    beginSplit(stage, ordinal);
    stage.time.runFor(2000);
    stage.world.awaitHealth();
  }

  private static void beginSplit(Stage stage, int ordinal) {
    int count = stage.cluster.topology().shards().size();
    ShardSpec shard = stage.cluster.topology().shards().get(ordinal);
    stage.await(
        () -> {
          stage.leader(ordinal).host().carryOut(new Order(shard.id(), shard.epoch(), List.of()));
          return stage.time.runUntil(() -> stage.cluster.topology().shards().size() > count, 500);
        });
  }
}
