package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.wire.Bytes;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Clusters that keep five copies of each shard, from the start or from an operator's word. */
class TwoDeathsTest {
  @Test
  void twoThatDieTogetherAndAreWipedAreRefilled() {
    Stage.play(
        layout(5, 5),
        stage -> {
          Writers writers = new Writers(stage);
          List<Node> dead = stage.cluster.nodes().subList(0, 2);
          stage.time.runFor(500);
          dead.forEach(Node::losePower);
          dead.forEach(node -> node.disk().wipe());
          stage.time.runFor(3000);
          dead.forEach(Node::start);
          stage.world.awaitHealth();

          stage.cluster.nodes().subList(2, 4).forEach(Node::losePower);
          stage.time.runFor(3000);
          stage.cluster.nodes().forEach(Node::start);
          assertThat(writers.takeLongestMillis()).isLessThan(2000);
          writers.audit();
        });
  }

  @Test
  void fiveEmptyDisksWaitUntilTheyAreFounded() {
    Stage.play(
        layout(5, 5),
        stage -> {
          stage.cluster.nodes().forEach(Node::losePower);
          stage.cluster.nodes().forEach(node -> node.disk().wipe());
          stage.cluster.nodes().forEach(Node::start);
          for (Node node : stage.cluster.nodes()) {
            stage.time.runFor(700);
            var unused = node.host().found();
          }
          stage.append("t", 1, 2);
          stage.finish();
        });
  }

  @Test
  void oneMayDieWhileAnotherRestartsOrStalls() {
    Stage.play(
        layout(5, 5),
        stage -> {
          Writers writers = new Writers(stage);
          Node other = stage.cluster.node(1);
          other.crash();
          stage.cluster.node(0).losePower();
          other.start();
          stage.time.runFor(4000);
          assertThat(other.healthy()).isTrue();

          stage.leader(0).pause();
          stage.time.runFor(3000);
          assertThat(writers.takeLongestMillis()).isLessThan(2000);
          stage.cluster.nodes().forEach(Node::resume);
          stage.cluster.node(0).start();
          writers.audit();
        });
  }

  @Test
  void aNodeIsSafeToStopBesideOneDeadPeerButNotBesideTwo() {
    Stage.play(
        layout(5, 5),
        1,
        stage -> {
          Node asked = stage.cluster.node(0);
          stage.cluster.node(3).losePower();
          stage.time.runFor(4000);
          assertThat(safeToStop(stage, asked)).isTrue();

          stage.cluster.node(4).losePower();
          stage.time.runFor(4000);
          assertThat(safeToStop(stage, asked)).isFalse();
        });
  }

  @Test
  void twoThatNeverReturnAreRebuiltOnAsManyNodesAsThereAre() {
    for (int nodes : List.of(6, 7)) {
      Stage.play(
          layout(nodes, 5),
          nodes,
          stage -> {
            Writers writers = new Writers(stage);
            List<Integer> dead = stage.cluster.topology().shardOf(0).nodes().subList(0, 2);
            dead.forEach(node -> stage.cluster.node(node).losePower());
            stage.time.runFor(10_000);
            assertThat(new Reshaper(stage.cluster).settle(60_000)).isTrue();
            assertThat(stage.cluster.topology().shardOf(0).nodes())
                .hasSize(nodes - 2)
                .doesNotContainAnyElementsOf(dead);

            stage.cluster.nodes().forEach(Node::start);
            awaitCopies(stage, 5);
            assertThat(writers.takeLongestMillis()).isLessThan(2000);
            writers.audit();
          });
    }
  }

  @Test
  void aFullDiskBesideADeathIsReplacedOrDroppedWithIt() {
    for (int nodes : List.of(6, 7)) {
      Stage.play(
          layout(nodes, 5),
          nodes,
          stage -> {
            Writers writers = new Writers(stage);
            List<Integer> faulty = stage.cluster.topology().shardOf(0).nodes().subList(1, 3);
            stage.cluster.node(faulty.getLast()).losePower();
            stage.time.runFor(1000);
            stage.cluster.node(faulty.getFirst()).disk().setFull(true);

            stage.await(() -> faulty.stream().noneMatch(stage.cluster.topology().shardOf(0)::isOn));

            stage.cluster.node(faulty.getFirst()).disk().setFull(false);
            stage.cluster.nodes().forEach(Node::start);
            awaitCopies(stage, 5);
            writers.audit();
          });
    }
  }

  @Test
  void aLoadedClusterGrowsToFiveCopiesAndShrinksBesideASplitAndADeath() {
    Stage.play(
        layout(6, 3),
        stage -> {
          Writers writers = new Writers(stage);
          assertThat(keep(stage, "5").status()).isEqualTo(200);
          stage.await(() -> stage.cluster.topology().copies() == 5);
          new Reshaper(stage.cluster).split(stage.cluster.topology().shards().getLast());
          awaitCopies(stage, 5);

          stage.leader(0).losePower();
          stage.time.runFor(2000);
          assertThat(keep(stage, "3").status()).isEqualTo(200);
          awaitCopies(stage, 3);
          stage.cluster.nodes().forEach(Node::start);
          assertThat(writers.takeLongestMillis()).isLessThan(2000);
          writers.audit();
        });
  }

  @Test
  void askingForThreeCopiesDoesNotTurnTwoDeathsIntoAnOutage() {
    for (int nodes : List.of(5, 7)) {
      Stage.play(
          layout(nodes, 5),
          nodes,
          stage -> {
            Writers writers = new Writers(stage);
            List<Integer> dead = stage.cluster.topology().shardOf(0).nodes().subList(0, 2);
            dead.forEach(node -> stage.cluster.node(node).losePower());
            assertThat(keep(stage, "3").status()).isEqualTo(200);
            awaitCopies(stage, 3);
            assertThat(stage.cluster.topology().shards())
                .allSatisfy(shard -> assertThat(shard.nodes()).doesNotContainAnyElementsOf(dead));

            stage.cluster.nodes().forEach(Node::start);
            stage.world.awaitHealth();
            assertThat(keep(stage, "5").status()).isEqualTo(200);
            awaitCopies(stage, 5);
            assertThat(writers.takeLongestMillis()).isLessThan(2000);
            writers.audit();
          });
    }
  }

  @Test
  void otherNumbersAndTooFewNodesAreRefused() {
    Stage.play(
        layout(4, 3),
        1,
        stage -> {
          stage.time.runFor(5000);
          assertThat(keep(stage, "4").status()).isEqualTo(400);
          assertThat(keep(stage, "5").body()).asString().contains("there are 4");
          assertThat(keep(stage, "3").status()).isEqualTo(200);
        });
    Stage.play(
        layout(5, 5),
        1,
        stage ->
            assertThat(stage.client.ask(Request.cluster("drain", "n4", Bytes.EMPTY)).body())
                .asString()
                .contains("five copies need five"));
  }

  private static boolean safeToStop(Stage stage, Node node) {
    CompletableFuture<Boolean> safe = node.host().safeToStop();
    stage.await(safe::isDone);
    return safe.join();
  }

  private static Response keep(Stage stage, String copies) {
    stage.await(() -> stage.cluster.nodes().stream().anyMatch(Node::healthy));
    stage.time.runFor(2500); // The directory first agrees on the format.
    return stage.client.ask(Request.cluster("replicas", copies, Bytes.EMPTY));
  }

  private static void awaitCopies(Stage stage, int copies) {
    stage.await(
        () -> stage.cluster.topology().shards().stream().allMatch(s -> s.nodes().size() == copies));
    assertThat(new Reshaper(stage.cluster).settle(60_000)).isTrue();
  }

  private static Layout layout(int nodes, int copies) {
    return new Layout(nodes, 1, nodes, new Settings(Stage.RETENTION, 16 << 10, 8))
        .with(new Growth(0, Duration.ofSeconds(6)), 0)
        .withCopies(copies);
  }
}
