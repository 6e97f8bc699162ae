package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Overview;
import dev.skald.core.environment.RejoinPacer;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster gets back to three copies by itself, though its links are uneven, cut or one-way. */
class HealingTest {
  private static final long REBUILD_MILLIS = 20_000;

  @Test
  void quietShardsAreRebuiltAndSplitThoughOneNodeIsFarAway() {
    play(
        4,
        8,
        (stage, operator) -> {
          delayFramesFrom(stage, 2, 50);
          stage.cluster.node(3).losePower();

          assertEmptiedWithin(stage, 3, REBUILD_MILLIS + 15_000);

          stage.time.runFor(3000);
          ShardSpec whole = stage.cluster.topology().shardOf(0);
          for (int i = 0; i < 3; i++) {
            operator.split(whole);
            stage.time.runFor(1000);
          }
          assertThat(stage.cluster.topology().shards()).hasSize(9);
        });
  }

  @Test
  void aNodeThatCannotTakeACopyIsPassedOverUntilItCan() {
    play(
        4,
        8,
        (stage, operator) -> {
          Network.Trap firewall =
              stage.network.trap(frame -> frame.to() == 4 && !frame.kind().relayed());
          operator.add();
          stage.await(() -> !look(stage).orders().isEmpty());
          stage.cluster.node(3).losePower();

          assertEmptiedWithin(stage, 3, REBUILD_MILLIS + 15_000);

          assertThat(look(stage).nodes())
              .filteredOn(Overview.Node::passedOver)
              .extracting(Overview.Node::id)
              .containsExactly(4);
          firewall.open();
          assertThat(operator.settle(60_000)).isTrue();
          assertThat(stage.cluster.topology().shardsOn(4)).hasSize(6);
        });
  }

  @Test
  void aNewNodeThatHearsNothingIsGivenNothing() {
    play(
        4,
        8,
        (stage, operator) -> {
          stage.network.trap(frame -> frame.to() == 4);
          operator.add();
          stage.time.runFor(3000);
          stage.cluster.node(3).losePower();

          assertEmptiedWithin(stage, 3, REBUILD_MILLIS + 10_000);

          assertThat(look(stage).nodes().get(4).state()).isEqualTo("joining");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewNodeIsGivenNothingUntilItIsWarmOrIsNeeded(boolean needed) {
    play(
        4,
        8,
        (stage, operator) -> {
          operator.add();
          stage.await(() -> stage.cluster.nodes().size() == 5);
          RejoinPacer newcomer = stage.cluster.node(4).host().rejoinPacer();
          newcomer.setCold(true);
          stage.time.runFor(8000);
          assertThat(stage.cluster.topology().shardsOn(4)).isEmpty();
          assertThat(look(stage).settled()).isFalse();

          if (needed) {
            stage.cluster.node(3).losePower();
          } else {
            newcomer.setCold(false);
          }

          stage.await(() -> !stage.cluster.topology().shardsOn(4).isEmpty());
        });
  }

  @Test
  void aSlowCopyIsNotGivenUp() {
    play(
        4,
        1,
        (stage, operator) -> {
          // One of the frames that bring the newcomer its entries gets through in every four
          // seconds.
          long[] openAt = {0};
          stage.append("t", 1, 1);
          stage.network.trap(
              frame -> {
                boolean entries =
                    frame.to() == 3
                        && frame.kind() == Frames.Kind.REPLICATION
                        && frame.bytes().length > 70;
                if (entries && stage.time.micros() >= openAt[0]) {
                  openAt[0] = stage.time.micros() + 4_000_000;
                  return false;
                }
                return entries;
              });
          stage.network.trap(frame -> frame.kind() == Frames.Kind.MOVE_STATUS);
          operator.tell("drain", stage.cluster.node(2));

          for (int mark = 2; mark < 60; mark++) {
            stage.append("t", mark, mark);
            stage.time.runFor(500);
            assertThat(operator.look().orElseThrow().nodes()).noneMatch(Overview.Node::passedOver);
          }
        });
  }

  @Test
  void aNodeThatReachesOnlyOnePeerHasItsOtherReplicasRebuilt() {
    play(
        6,
        6,
        (stage, operator) -> {
          List<Integer> unreached = List.of(0, 1, 3, 5);
          stage.network.cut(List.of(4), unreached);
          stage.network.cut(unreached, List.of(4));

          stage.time.runFor(REBUILD_MILLIS + 70_000);

          assertThat(stage.cluster.leaders().values())
              .hasSize(6)
              .allMatch(
                  leader ->
                      !leader.nodes().contains(4) || leader.leader() == 2 || leader.leader() == 4);
        });
  }

  @Test
  void aRestartOfEveryLiveNodeDoesNotStartTheWaitForARebuildAgain() {
    play(
        4,
        8,
        (stage, operator) -> {
          Node dead = stage.cluster.node(3);
          dead.losePower();
          stage.time.runFor(REBUILD_MILLIS - 4000);
          stage.others(dead).forEach(Node::crash);
          stage.others(dead).forEach(Node::start);

          assertEmptiedWithin(stage, 3, REBUILD_MILLIS - 2000);
        });
  }

  @Test
  void aNewLeaderOfTheDirectoryDoesNotStartTheWaitForARebuildAgain() {
    play(
        4,
        8,
        (stage, operator) -> {
          stage.cluster.node(3).losePower();
          stage.time.runFor(REBUILD_MILLIS - 4000);
          Node first = stage.leader(0);
          operator.tell("lead-nothing", first);
          stage.await(() -> !stage.leader(0).equals(first));

          assertEmptiedWithin(stage, 3, 12_000);
        });
  }

  @Test
  void foundersThatHaveLostTheirDisksAreFoundByAClusterThatHasLeftThem() {
    play(
        3,
        2,
        (stage, operator) -> {
          List<Node> founders = List.copyOf(stage.cluster.nodes());
          for (int size = 4; size <= 6; size++) {
            int wanted = size;
            operator.add();
            stage.await(() -> stage.cluster.nodes().size() == wanted && stage.cluster.healthy());
          }
          founders.forEach(founder -> operator.tell("drain", founder));
          stage.time.runFor(1000);
          assertThat(operator.settle(60_000)).isTrue();
          stage.time.runFor(20_000);

          for (Node founder : founders) {
            founder.losePower();
            founder.disk().wipe();
          }
          founders.forEach(Node::start);
          stage.time.runFor(3000);

          assertThat(founders).allMatch(node -> node.host().clusterMap().nodes().size() > 3);
          assertThat(stage.time.runUntil(stage.cluster::healthy, 10_000)).isTrue();
        });
  }

  @Test
  void foundingLateKeepsWhatANodeHasTakenAndFoundsTheRest() {
    play(
        4,
        4,
        (stage, operator) -> {
          for (Node node : stage.cluster.nodes()) {
            node.losePower();
            node.disk().wipe();
          }
          stage.cluster.nodes().forEach(Node::start);
          stage.time.runFor(500);
          var unused = stage.cluster.node(0).host().found();
          String tape = stage.keyOn(0, "tape");
          stage.append(tape, 1, 3);
          stage.time.runFor(500);
          Runnable mend = stage.network.isolate(List.of(0));
          stage.time.runFor(1000);
          stage.append(tape, 4, 6);

          stage.others(stage.cluster.node(0)).forEach(node -> node.host().found());
          mend.run();

          stage.world.awaitHealth();
          assertThat(stage.marks(tape)).isEqualTo(Stage.upTo(6));
          assertThat(stage.cluster.leaders()).hasSize(4);
        });
  }

  @Test
  void aClusterOfOneCanBeFounded() {
    Stage.play(
        new Layout(1, 1, 2, new Settings(Stage.RETENTION, 4 << 10, 8)),
        stage -> {
          Node node = stage.cluster.node(0);
          node.losePower();
          node.disk().wipe();
          node.start();
          assertThat(stage.time.runUntil(node::saysHealthy, 1000)).isFalse();

          var unused = node.host().found();

          stage.append("t", 1, 2);
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(2));
        });
  }

  @Test
  void aDrainIsRefusedIfOnlyDeadOrUnstartedNodesCouldTakeOver() {
    play(
        4,
        2,
        (stage, operator) -> {
          stage.cluster.node(3).losePower();
          stage.time.runFor(REBUILD_MILLIS + 10_000);
          assertThat(ask(stage, "drain", "n1", "").status()).isEqualTo(409);

          String unstarted = "{\"peer\":\"h:2\",\"http\":\"http://h:1\",\"machine\":\"h\"}";
          assertThat(ask(stage, "remove", "n3", "").status()).isEqualTo(200);
          assertThat(ask(stage, "add", "x", unstarted).status()).isEqualTo(200);
          assertThat(ask(stage, "drain", "x", "").status()).isEqualTo(200);
          assertThat(ask(stage, "activate", "x", "").status()).isEqualTo(200);

          assertThat(look(stage).nodes().getLast().state()).isEqualTo("joining");
          assertThat(ask(stage, "drain", "n1", "").status()).isEqualTo(409);
        });
  }

  /** Asks a node that is sound in every test. */
  private static Response ask(Stage stage, String verb, String name, String body) {
    return stage.cluster.ask(
        stage.cluster.node(0), Request.cluster(verb, name, body.getBytes(UTF_8)));
  }

  private static Overview look(Stage stage) {
    return Json.read(ask(stage, "list", "", "").body(), Overview.class);
  }

  private static void assertEmptiedWithin(Stage stage, int node, long millis) {
    stage.time.runFor(millis);
    assertThat(stage.cluster.topology().shardsOn(node)).isEmpty();
  }

  private static void delayFramesFrom(Stage stage, int node, long millis) {
    stage.network.trap(
        frame -> {
          boolean delayed = frame.from() == node && frame.to() != node;
          if (delayed) {
            stage.time.afterMillis(millis, () -> stage.network.deliver(frame));
          }
          return delayed;
        });
  }

  private static void play(int nodes, int shards, BiConsumer<Stage, Reshaper> script) {
    Layout layout = new Layout(nodes, 1, shards, new Settings(Stage.RETENTION, 4 << 10, 8));
    Stage.play(
        layout.with(new Growth(0, Duration.ofMillis(REBUILD_MILLIS)), 0),
        stage -> {
          Reshaper operator = new Reshaper(stage.cluster);
          assertThat(operator.settle(60_000)).isTrue();
          script.accept(stage, operator);
        });
  }
}
