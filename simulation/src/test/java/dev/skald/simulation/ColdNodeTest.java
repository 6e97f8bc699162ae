package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has started leads only once it is warm, or when no warm one can. */
class ColdNodeTest {
  private static final int SHARDS = 6;
  private static final Layout LAYOUT =
      new Layout(3, 2, SHARDS, new Settings(Stage.RETENTION, 1 << 20, 64));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itClaimsNothingUntilItIsWarm(int seed) {
    Stage.play(
        LAYOUT,
        seed,
        stage -> {
          Node cold = stage.cluster.node(1);
          crashFor(stage, cold, 3000);
          startCold(cold);
          assertThat(stage.time.runUntil(() -> leading(cold) > 0, 10_000)).isFalse();
          cold.host().rejoinPacer().setCold(false);
          stage.await(() -> leading(cold) == SHARDS / 3);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void besideADeadNodeItLetsTheWarmOneLead(int seed) {
    Stage.play(
        LAYOUT,
        seed,
        stage -> {
          Node dead = stage.cluster.node(0);
          Node cold = stage.cluster.node(1);
          Node warm = stage.cluster.node(2);
          crashFor(stage, dead, 5000);
          crashFor(stage, cold, 2000);
          startCold(cold);
          stage.await(() -> leading(warm) + leading(cold) == SHARDS);
          assertThat(leading(cold)).isZero();
          cold.host().rejoinPacer().setCold(false);
          dead.start();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whenAllAreColdEachLeadsItsOwnAndKeepsThem(int seed) {
    Stage.play(
        LAYOUT,
        seed,
        stage -> {
          List<Node> all = stage.cluster.nodes();
          stage.time.runFor(5000);
          all.forEach(Node::crash);
          stage.time.runFor(3000);
          all.forEach(ColdNodeTest::startCold);
          stage.time.runFor(3000);
          assertThat(all).allMatch(node -> leading(node) == SHARDS / 3);
          all.getFirst().host().rejoinPacer().setCold(false);
          stage.time.runFor(5000);
          assertThat(all).allMatch(node -> leading(node) == SHARDS / 3);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void amongColdNodesOneThatMissedTheElectionsClaimsItsShardsWhileCold(int seed) {
    Stage.play(
        LAYOUT,
        seed,
        stage -> {
          Node late = stage.cluster.node(1);
          crashFor(stage, late, 5000);
          stage.others(late).forEach(Node::crash);
          stage.others(late).forEach(ColdNodeTest::startCold);
          stage.time.runFor(2000);
          startCold(late);
          assertThat(stage.time.runUntil(() -> leading(late) == SHARDS / 3, 5000)).isTrue();
        });
  }

  private static void crashFor(Stage stage, Node node, long millis) {
    node.crash();
    stage.time.runFor(millis);
  }

  private static void startCold(Node node) {
    node.start();
    node.host().rejoinPacer().setCold(true);
  }

  private static int leading(Node node) {
    return node.host().leading();
  }
}
