package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.shard.ShardStatus;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.tidewell.Stock;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node takes shards as fast as it proves that it can carry them, and gives up what it can't. */
class LeadingUnderLoadTest {
  private static final Settings SETTINGS = new Settings(Stage.RETENTION, 1 << 20, 64);

  /** Each shard's writes in a second. */
  private static final int WRITES = 100;

  @ParameterizedTest
  @CsvSource({"3, 3, 6", "3, 3, 18", "5, 5, 20"})
  void theSurvivorsOfADeathAreEvenWithinFiveSecondsAndStaySo(int nodes, int copies, int shards) {
    Stage.play(
        new Layout(nodes, 1, shards, SETTINGS).withCopies(copies),
        2,
        stage -> {
          load(stage, shards, 0.5 * nodes / shards);
          Node dead = stage.cluster.node(1);
          dead.crash();
          stage.time.runFor(5000);

          IntSummaryStatistics led =
              stage.others(dead).stream().mapToInt(each -> leading(each)).summaryStatistics();
          assertThat(led.getSum()).isEqualTo(shards);
          assertThat(led.getMax()).isEqualTo(led.getMin());
          assertNothingMoves(stage, 5000);
        });
  }

  @Test
  void aNodeThatReturnsTakesItsNextShardOnlyWhileItHasRoom() {
    Stage.play(
        new Layout(3, 1, 9, SETTINGS),
        1,
        stage -> {
          load(stage, 9, 0.1);
          Node node = stage.cluster.node(1);
          node.crash();
          stage.time.runFor(2000);
          node.start();
          costEachShard(node, 0.9);
          stage.await(() -> leading(node) > 0);
          assertThat(stage.time.runUntil(() -> leading(node) > 1, 10_000)).isFalse();

          costEachShard(node, 0.1);
          assertThat(stage.time.runUntil(() -> leading(node) == 3, 10_000)).isTrue();
        });
  }

  @Test
  void whereNoneHasRoomItStillTakesThemSecondsApart() {
    Stage.play(
        new Layout(3, 1, 9, SETTINGS),
        1,
        stage -> {
          load(stage, 9, 0.3);
          Node node = stage.cluster.node(1);
          node.crash();
          stage.time.runFor(2000);
          node.start();
          costEachShard(node, 0.9);
          stage.await(() -> leading(node) > 0);

          assertThat(stage.time.runUntil(() -> leading(node) > 1, 2500)).isFalse();
          assertThat(stage.time.runUntil(() -> leading(node) > 1, 8000)).isTrue();
          assertThat(stage.time.runUntil(() -> leading(node) > 2, 2500)).isFalse();
        });
  }

  @Test
  void aCongestedNodeTakesNothingFromPeersThatAreOnlyBusy() {
    Stage.play(
        new Layout(3, 1, 6, SETTINGS),
        1,
        stage -> {
          load(stage, 6, 0.3);
          Node node = stage.cluster.node(1);
          node.crash();
          stage.time.runFor(2000);
          node.start();
          costEachShard(node, 1.05);
          stage.await(() -> leading(node) > 0);
          assertThat(stage.time.runUntil(() -> leading(node) > 1, 12_000)).isFalse();

          costEachShard(node, 0.3);
          assertThat(stage.time.runUntil(() -> leading(node) == 2, 10_000)).isTrue();
        });
  }

  @Test
  void aNodeThatWasOnlyColdGetsItsShardsBackWithinAMinute() {
    Stage.play(
        new Layout(3, 1, 6, SETTINGS),
        1,
        stage -> {
          load(stage, 6, 0.2);
          Node node = stage.cluster.node(1);
          node.crash();
          stage.time.runFor(2000);
          node.start();
          costEachShard(node, 1.3);
          stage.await(() -> leading(node) > 0);
          stage.time.runFor(15_000);
          assertThat(leading(node)).isZero();

          costEachShard(node, 0.2);
          assertThat(stage.time.runUntil(() -> leading(node) == 2, 45_000)).isTrue();
        });
  }

  @Test
  void aNodeThatReturnsToCongestedPeersTakesOnlyItsOwnShards() {
    Stage.play(
        new Layout(3, 1, 6, SETTINGS),
        1,
        stage -> {
          load(stage, 6, 0.36);
          Node node = stage.cluster.node(1);
          node.crash();
          stage.time.runFor(5000);
          int before = terms(stage);
          node.start();
          stage.time.runFor(12_000);

          assertThat(stage.cluster.nodes()).allMatch(each -> leading(each) == 2);
          assertThat(terms(stage) - before).isEqualTo(2);
        });
  }

  @Test
  void aColdNodeTakesItsShardsBackFromSurvivorsThatAreCongested() {
    Stage.play(
        new Layout(3, 1, 6, SETTINGS),
        1,
        stage -> {
          load(stage, 6, 0.36);
          Node cold = stage.cluster.node(1);
          cold.crash();
          stage.time.runFor(3000);
          cold.start();
          cold.host().rejoinPacer().setCold(true);

          assertThat(stage.time.runUntil(() -> leading(cold) == 2, 15_000)).isTrue();
        });
  }

  @Test
  void aColdNodeRelievesOnlyALeaderThatIsCongested() {
    Stage.play(
        new Layout(3, 1, 6, SETTINGS),
        1,
        stage -> {
          load(stage, 6, 0.3);
          Node cold = stage.cluster.node(1);
          cold.crash();
          stage.time.runFor(3000);
          cold.start();
          cold.host().rejoinPacer().setCold(true);
          assertThat(stage.time.runUntil(() -> leading(cold) > 0, 8000)).isFalse();

          stage.cluster.nodes().forEach(node -> costEachShard(node, 0.2));
          // With shorter logs it can't win the elections, which would leave nothing to relieve.
          stage.cluster.network().trap(frame -> frame.from() == 0 && frame.to() == cold.index());
          stage.time.runFor(50);
          stage.cluster.node(0).crash();
          assertThat(stage.time.runUntil(() -> leading(stage.cluster.node(2)) == 6, 2000)).isTrue();
          assertThat(stage.time.runUntil(() -> leading(cold) == 2, 8000)).isTrue();
        });
  }

  @Test
  void aCongestedLeaderGivesUpOnlyWhatItMustAndTakesItBackLater() {
    Stage.play(
        new Layout(3, 1, 9, SETTINGS),
        1,
        stage -> {
          load(stage, 9, 0.1);
          Node node = stage.cluster.node(1);
          costEachShard(node, 0.4);
          assertThat(stage.time.runUntil(() -> leading(node) < 3, 4000)).isTrue();
          stage.time.runFor(1900);
          assertThat(leading(node)).isEqualTo(2);
          assertThat(node.host().load().now().congested()).isFalse();

          costEachShard(node, 0.1);
          assertThat(stage.time.runUntil(() -> leading(node) == 3, 5000)).isTrue();
        });
  }

  @Test
  void aNodeThatLimpedEarlierStillSharesADeadNodesWork() {
    Stage.play(
        new Layout(3, 1, 6, SETTINGS),
        1,
        stage -> {
          load(stage, 6, 0.26);
          Node limper = stage.cluster.node(1);
          costEachShard(limper, 0.6);
          stage.time.runFor(14_000);
          costEachShard(limper, 0.26);
          stage.time.runFor(2000);
          assertThat(leading(limper)).as("after a relapse").isEqualTo(1);

          stage.cluster.node(0).crash();
          stage.time.runFor(10_000);

          assertThat(leading(limper)).isEqualTo(3);
          assertNothingMoves(stage, 3000);
        });
  }

  @Test
  void anOverloadThatIsSpreadOverAFewDozenObjectsIsNoFlood() {
    Stage.play(
        new Layout(3, 1, 3, SETTINGS),
        1,
        stage -> {
          stage.time.runFor(4000);
          stage.cluster.nodes().forEach(node -> costEachShard(node, 1.4));
          RandomGenerator random = stage.cluster.newRandom();
          for (int i = 0; i < 3 * 8 * WRITES; i++) {
            Request call =
                stage.client.call("stock", "s" + random.nextInt(90), new Stock.Restock(1));
            stage.cluster.node(i % 3).submit(List.of(call), answers -> {});
            stage.time.runFor(1000 / WRITES / 3);
          }

          assertThat(stage.cluster.nodes()).allMatch(node -> node.host().load().now().congested());
        });
  }

  @ParameterizedTest
  @CsvSource({"0.4, false", "0.1, true"})
  void aFullHostThatLagsHandsAllOverOnlyToPeersWithRoom(double peersShare, boolean handsOver) {
    Stage.play(
        new Layout(3, 1, 6, SETTINGS),
        1,
        stage -> {
          load(stage, 6, peersShare);
          Node full = stage.cluster.node(1);
          costEachShard(full, 0.45);
          lag(full);

          assertThat(stage.time.runUntil(() -> full.host().health().slow(), 8000))
              .isEqualTo(handsOver);
        });
  }

  @Test
  void aHostThatLagsWithLittleToDoHandsAllOverToBusyPeersToo() {
    Stage.play(
        new Layout(3, 1, 6, SETTINGS),
        1,
        stage -> {
          load(stage, 6, 0.4);
          Node slow = stage.cluster.node(1);
          costEachShard(slow, 0.1);
          lag(slow);

          assertThat(stage.time.runUntil(() -> leading(slow) == 0, 8000)).isTrue();
        });
  }

  @Test
  void whenAllAreOverloadedNothingMoves() {
    Stage.play(
        new Layout(3, 1, 6, SETTINGS),
        1,
        stage -> {
          load(stage, 6, 0.7);
          assertThat(stage.cluster.nodes()).allMatch(each -> each.host().load().now().congested());
          assertNothingMoves(stage, 10_000);
        });
  }

  @Test
  void withOneShardAHostAShardThatIsTooMuchForAnyStaysWhereItIs() {
    Stage.play(
        new Layout(9, 1, 9, SETTINGS),
        1,
        stage -> {
          load(stage, 9, 0.25);
          write(stage, 4, 4 * WRITES);
          assertNothingMoves(stage, 15_000);
          assertThat(stage.leader(4).host().load().now().congested()).isTrue();
        });
  }

  @Test
  void withOneShardAHostAPoorHostTriesTwiceAndThenLeavesItsShardAlone() {
    Stage.play(
        new Layout(9, 1, 9, SETTINGS),
        1,
        stage -> {
          load(stage, 9, 0.25);
          Node poor = stage.leader(4);
          int before = terms(stage);
          costEachShard(poor, 1.3);
          stage.time.runFor(15_000);

          assertThat(leading(poor)).isZero();
          assertThat(terms(stage) - before).isLessThanOrEqualTo(3);
          assertNothingMoves(stage, 15_000);
        });
  }

  @Test
  void noShardLeavesHomeForRoom() {
    Stage.play(
        new Layout(3, 1, 6, SETTINGS)
            .with(new Growth(0, Growth.DEFAULT_REBUILD_AFTER), 3)
            .withHome(List.of("z0")),
        1,
        stage -> {
          Node home = stage.cluster.node(0);
          stage.await(() -> leading(home) == 6);
          load(stage, 6, 0.2);
          assertThat(home.host().load().now().congested()).isTrue();
          assertNothingMoves(stage, 10_000);
        });
  }

  /** A stall of so slow a disk would cost the node its shards by itself. */
  private static void lag(Node node) {
    node.disk().stopStalling();
    node.disk().setSlowdown(60);
  }

  private static int leading(Node node) {
    return node.host().leading();
  }

  private static void assertNothingMoves(Stage stage, long millis) {
    int before = terms(stage);
    stage.time.runFor(millis);
    assertThat(terms(stage)).as("the sum of the terms").isEqualTo(before);
  }

  private static int terms(Stage stage) {
    return stage.cluster.leaders().values().stream().mapToInt(ShardStatus::term).sum();
  }

  /** Writes to every shard, so that each takes that share of its leader's loop. */
  private static void load(Stage stage, int shards, double share) {
    stage.time.runFor(4000);
    stage.cluster.nodes().forEach(node -> costEachShard(node, share));
    for (int shard = 0; shard < shards; shard++) {
      write(stage, shard, WRITES);
    }
    stage.time.runFor(3000);
  }

  /** A write runs the application's code twice: to read the call, and for its turn. */
  private static void costEachShard(Node node, double share) {
    node.setCosts(new Costs(share * 1e6 / WRITES / 2, 0, 0, 0));
  }

  private static void write(Stage stage, int shard, int perSecond) {
    String key = stage.keyOn(shard, "stock");
    Request call = stage.client.call("stock", key, new Stock.Restock(1));
    stage.cluster.node(2).submit(List.of(call), answers -> {});
    stage.time.afterMicros(1_000_000 / perSecond, () -> write(stage, shard, perSecond));
  }
}
