package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.MapUpdate;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.Order;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.shard.ShardStatus;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.storage.SimStorage;
import dev.skald.testsupport.OpenBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node's word that it is whole is what lets the next disk be lost, so it must never come early.
 * Its health also steers clients, so that must not fail while the node serves.
 */
class HealthTest {
  private static final Layout FIVE_NODES =
      new Layout(5, 1, 2, new Settings(Stage.RETENTION, 4 << 10, 8));
  private static final int UPPER = Topology.HASHES / 2;

  @Test
  void aWipedNodeThatKnowsOnlyTheLowerHalfOfASplitIsNotHealthy() {
    Stage.play(
        1,
        stage -> {
          Node node = stage.cluster.node(2);
          split(stage);
          stage.append(stage.keyOn(0, "tape"), 1, 800); // So that the log no longer has the split.
          Network.Trap trap = keepFrom(stage, node, UPPER);
          node.crash();
          node.disk().wipe();
          node.start();
          tell(stage, node, 0);

          assertUnhealthyUntilOpened(stage, node, trap, true);
        });
  }

  @Test
  void aWipedNodeThatHasNotHeardOfAMoveToItIsNotHealthy() {
    playOnFiveNodes(true, 0);
  }

  @Test
  void aNodeWithAnOldMapIsNotWhole() {
    playOnFiveNodes(false, 0);
  }

  @Test
  void timeSpentCutOffDoesNotMakeAnOldMapTrusted() {
    playOnFiveNodes(false, 5000);
  }

  @Test
  void aReportFromBeforeAMoveDoesNotVouchForTheMapHoweverLateItArrives() {
    Stage.play(
        FIVE_NODES,
        stage -> {
          Node node = stage.cluster.node(4);
          stage.time.runFor(2000);
          stage.network.trap(frame -> frame.to() == 0 && frame.kind() == Frames.Kind.MAP_UPDATE);
          Network.Trap reports =
              stage.network.trap(
                  frame -> frame.kind() == Frames.Kind.HEARTBEAT && frame.from() == 1);
          stage.network.trap(frame -> frame.kind() == Frames.Kind.RELAY);
          stage.await(() -> !reports.caught().isEmpty());
          stage.leader(1).host().carryOut(new Order(UPPER, 0, List.of(1, 2, 4)));
          stage.await(() -> stage.cluster.topology().shardOf(UPPER).isOn(4));
          stage.time.runFor(200);
          stage.network.trap(frame -> frame.to() == 4 && frame.from() != 0);
          node.crash();
          node.disk().wipe();
          node.start();
          stage.time.runFor(500);

          stage.network.deliver(reports.caught().getFirst());

          assertThat(stage.time.runUntil(node::saysWhole, 5000)).isFalse();
        });
  }

  @Test
  void aNodeThatAwaitsASnapshotIsNotHealthyAndNoPeerIsSafeToStop() {
    Stage.play(
        1,
        stage -> {
          Node node = stage.cluster.node(2);
          Runnable mend = stage.network.isolate(List.of(2));
          stage.time.runFor(11_000);
          stage.append("t", 1, 800); // More than any simulated log retains.
          Network.Trap chunks =
              stage.network.trap(frame -> frame.to() == 2 && frame.bytes().length > 1000);
          mend.run();
          stage.await(() -> !chunks.caught().isEmpty());
          stage.time.runFor(100);

          for (int i = 0; i < 40; i++) {
            assertThat(node.saysHealthy()).isFalse();
            assertThat(node.host().steady()).isFalse();
            assertThat(stage.cluster.nodes()).noneMatch(each -> each.host().health().safeToStop());
            stage.time.runFor(100);
          }

          chunks.open();
          stage.await(() -> node.host().steady() && node.host().health().safeToStop());
        });
  }

  @Test
  void noPeerIsSafeToStopOnceAFullDiskKeepsANodeFromTakingWrites() {
    Stage.play(
        1,
        stage -> {
          Node full = stage.others(stage.leader(0)).getFirst();
          full.disk().setFull(true);
          stage.append("t", 1, 300);
          stage.time.runFor(500);

          assertThat(full.host().steady()).isFalse();
          assertThat(stage.others(full)).noneMatch(each -> each.host().health().safeToStop());
        });
  }

  @Test
  void aNodeThatFailsToKeepUpWithTheLogIsNotSteady() {
    Stage.play(
        1,
        stage -> {
          Node node = stage.cluster.node(2);
          Network.Trap entries =
              stage.network.trap(frame -> frame.to() == 2 && frame.bytes().length > 70);
          stage.append("t", 1, 3);
          stage.time.runFor(1500);

          assertThat(stage.time.runUntil(node.host()::steady, 3000)).isFalse();

          entries.open();
          assertThat(stage.time.runUntil(node.host()::steady, 3000)).isTrue();
        });
  }

  @Test
  void aDirectoryThatHasNotHeardOfAMoveDoesNotVouchForTheMap() {
    Stage.play(
        FIVE_NODES,
        stage -> {
          Node node = stage.cluster.node(4);
          Network.Trap reports =
              stage.network.trap(
                  frame ->
                      frame.to() == 0
                          && (frame.kind() == Frames.Kind.MAP_UPDATE
                              || (frame.kind() == Frames.Kind.HEARTBEAT && frame.from() == 1)));
          stage.leader(1).host().carryOut(new Order(UPPER, 0, List.of(1, 2, 4)));
          stage.await(() -> stage.cluster.topology().shardOf(UPPER).isOn(4));
          stage.time.runFor(200);
          Network.Trap peers = stage.network.trap(frame -> frame.to() == 4 && frame.from() != 0);
          node.crash();
          node.disk().wipe();
          node.start();

          assertThat(stage.time.runUntil(node.host()::healthy, 10_000)).isFalse();
          reports.open();
          peers.open();
          assertThat(stage.time.runUntil(node.host()::healthy, 10_000)).isTrue();
          assertThat(stage.cluster.status(node)).anyMatch(ShardStatus::caughtUp);
        });
  }

  @Test
  void twoNodesThatAreCutFromEachOtherStayHealthyButAreNotSteady() {
    Stage.play(
        3,
        stage -> {
          stage.time.runFor(10_000);
          stage.network.cut(List.of(0), List.of(1));
          stage.network.cut(List.of(1), List.of(0));

          assertThat(stage.time.runUntil(() -> !allSayHealthy(stage), 20_000)).isFalse();

          assertThat(stage.cluster.nodes()).anyMatch(node -> !node.host().steady());
        });
  }

  @Test
  void aNodeThatIsCutFromBothOthersIsUnhealthyWithinFourSeconds() {
    Stage.play(
        3,
        stage -> {
          stage.network.cut(List.of(0), List.of(1, 2));
          stage.network.cut(List.of(1, 2), List.of(0));
          stage.time.runFor(4000);

          assertThat(stage.time.runUntil(stage.cluster.node(0)::saysHealthy, 20_000)).isFalse();
          assertThat(stage.others(stage.cluster.node(0))).allMatch(Node::saysHealthy);
        });
  }

  @Test
  void aChangeOfLeaderDoesNotFailAnyonesHealth() {
    Stage.play(
        12,
        stage -> {
          Node node = stage.cluster.node(0);
          for (int i = 0; i < 3; i++) {
            node.losePower();
            assertThat(stage.time.runUntil(() -> !stage.cluster.node(1).saysHealthy(), 5000))
                .isFalse();
            node.start();
            stage.await(node::saysHealthy);
            // Meanwhile it is handed back the shards that it should lead.
            assertThat(stage.time.runUntil(() -> !allSayHealthy(stage), 15_000)).isFalse();
          }
        });
  }

  @Test
  void aLeaderIsNotSafeToStopWhileItsFollowersAreCutFromEachOther() {
    Stage.play(
        1,
        stage -> {
          Node leader = stage.leader(0);
          List<Integer> followers = stage.others(leader).stream().map(Node::index).toList();
          stage.time.runFor(2000);
          for (List<Integer> link : List.of(followers, followers.reversed())) {
            assertThat(isSafeToStop(stage, leader)).isTrue();
            Runnable mend = stage.network.cut(link.subList(0, 1), link.subList(1, 2));

            assertThat(isSafeToStop(stage, leader)).isFalse();
            assertThat(stage.others(leader)).allMatch(node -> isSafeToStop(stage, node));
            mend.run();
          }
        });
  }

  private static boolean isSafeToStop(Stage stage, Node node) {
    CompletableFuture<Boolean> answer = node.host().safeToStop();
    assertThat(stage.time.runUntil(answer::isDone, 1000)).isTrue();
    return answer.join();
  }

  @Test
  void aDrainFailsNobodysHealth() {
    Stage.play(
        new Layout(4, 2, 8, FIVE_NODES.settings()),
        stage -> {
          stage.time.runFor(3000);
          stage.client.askOk(Request.cluster("drain", "n3", new byte[0]));

          assertThat(stage.time.runUntil(() -> !allSayHealthy(stage), 20_000)).isFalse();
          assertThat(stage.cluster.topology().shardsOn(3)).isEmpty();
        });
  }

  @Test
  void aSplitFailsNobodysHealth() {
    Stage.play(
        1,
        stage -> {
          stage.time.runFor(3000);
          new Reshaper(stage.cluster).split(stage.cluster.topology().shardOf(0));

          assertThat(stage.time.runUntil(() -> !allSayHealthy(stage), 10_000)).isFalse();
          assertThat(stage.cluster.topology().shards()).hasSize(2);
        });
  }

  /** The first three nodes hold the directory, and share no shard with the next three. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aShardThatHasLostTwoNodesFailsNobodysHealth(int firstLost) {
    Stage.play(
        new Layout(7, 1, 7, FIVE_NODES.settings()),
        stage -> {
          stage.time.runFor(3000);
          stage.cluster.node(firstLost).losePower();
          stage.cluster.node(firstLost + 1).losePower();
          List<Node> live = stage.cluster.nodes().stream().filter(Node::up).toList();
          assertThat(stage.time.runUntil(() -> !live.stream().allMatch(Node::saysHealthy), 10_000))
              .isFalse();
          assertThat(stage.cluster.node((firstLost + 2) % 3).host().health().safeToStop())
              .isFalse();

          Node restarted = stage.cluster.node(firstLost + 4);
          assertThat(restarted.host().health().safeToStop()).isTrue();
          restarted.crash();
          restarted.start();
          assertThat(stage.time.runUntil(restarted::saysHealthy, 3500)).isTrue();
        });
  }

  @Test
  void aNodeWhoseOwnShardsAreAllDownIsHealthyWhileItCanForwardToOthers() {
    Stage.play(
        new Layout(7, 1, 4, FIVE_NODES.settings()),
        stage -> {
          stage.cluster.node(3).losePower();
          stage.cluster.node(4).losePower();
          Node node = stage.cluster.node(5);
          assertThat(stage.time.runUntil(() -> !node.saysHealthy(), 15_000)).isFalse();
          assertThat(stage.cluster.status(node)).allMatch(replica -> replica.leader() < 0);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aFounderThatNeverStartsHoldsUpOnlyItsOwnTrio(int routers) {
    Layout layout = new Layout(9, 1, 9, FIVE_NODES.settings()).withRouters(routers);
    Cluster cluster = World.found(layout, 1, 0, app -> app, null).cluster();
    Node late = cluster.node(4);
    late.losePower();
    List<Node> others = cluster.nodes().stream().filter(node -> node.index() / 3 != 1).toList();

    assertThat(cluster.time().runUntil(() -> others.stream().allMatch(Node::saysHealthy), 6000))
        .isTrue();
    assertThat(cluster.nodes()).noneMatch(Node::saysWhole);

    if (routers == 0) {
      late.start();
    } else {
      cluster.assumeLost(late, cluster.nodes().stream().filter(Node::up).toList());
    }
    assertThat(
            cluster
                .time()
                .runUntil(
                    () -> cluster.nodes().stream().filter(Node::up).allMatch(Node::saysWhole),
                    10_000))
        .isTrue();
  }

  @Test
  void norShouldItHoldUpThat() {
    Layout layout = new Layout(9, 1, 9, FIVE_NODES.settings());
    Cluster cluster = World.found(layout, 1, 0, app -> app, null).cluster();
    cluster.node(4).losePower();

    cluster.time().runFor(30_000);

    OpenBug.expect(
        "A new shard waits for all three of its founders",
        () -> assertThat(cluster.leaders()).hasSize(9),
        () -> assertThat(cluster.leaders()).hasSizeGreaterThanOrEqualTo(6));
  }

  private static boolean allSayHealthy(Stage stage) {
    return stage.cluster.nodes().stream().allMatch(Node::saysHealthy);
  }

  /** Of two shards, node 3 is founded with the upper, and is then given the lower. */
  private static void playOnFiveNodes(boolean wiped, long cutOffMillis) {
    Stage.play(
        FIVE_NODES,
        stage -> {
          Node node = stage.cluster.node(3);
          SimStorage.Image before = node.disk().copy();
          stage.leader(0).host().carryOut(new Order(0, 0, List.of(0, 1, 3)));
          stage.await(() -> stage.cluster.topology().shardOf(0).isOn(3));
          stage.world.awaitHealth();
          // The directory's orders are lost, or it would move the replica away again.
          stage.network.trap(
              frame -> frame.kind() == Frames.Kind.HEARTBEAT_REPLY && frame.to() != 3);
          Network.Trap trap = keepFrom(stage, node, 0);
          node.crash();
          if (wiped) {
            node.disk().wipe();
          } else {
            node.disk().restore(before);
          }
          Runnable mend = stage.network.isolate(List.of(3));
          node.start();
          tell(stage, node, UPPER);
          stage.time.runFor(cutOffMillis);
          mend.run();

          assertUnhealthyUntilOpened(stage, node, trap, wiped);
        });
  }

  private static void split(Stage stage) {
    Reshaper reshaper = new Reshaper(stage.cluster);
    ShardSpec whole = stage.cluster.topology().shardOf(0);
    stage.await(
        () -> {
          reshaper.split(whole);
          return stage.cluster.topology().shards().size() == 2;
        });
    stage.world.awaitHealth();
  }

  /** Loses all that could tell the node of that shard. */
  private static Network.Trap keepFrom(Stage stage, Node node, int shard) {
    Predicate<Network.Frame> telling =
        frame ->
            frame.target() == shard
                || frame.kind() == Frames.Kind.MAP_UPDATE
                || frame.kind() == Frames.Kind.HEARTBEAT_REPLY;
    return stage.network.trap(frame -> frame.to() == node.index() && telling.test(frame));
  }

  /** What any peer says in passing: where one shard is, and who its nodes are. */
  private static void tell(Stage stage, Node node, int shard) {
    MapUpdate news = stage.cluster.node(1).host().clusterMap().about(shard);
    stage.network.deliver(
        new Network.Frame(1, node.index(), Frames.Kind.MAP_UPDATE, news.toFrame()));
  }

  private static void assertUnhealthyUntilOpened(
      Stage stage, Node node, Network.Trap trap, boolean wiped) {
    // To a node with a map, this is no different from another shard's having no leader.
    assertThat(stage.time.runUntil(node::saysHealthy, wiped ? 10_000 : 2500)).isFalse();
    assertThat(stage.time.runUntil(node::saysWhole, 10_000)).isFalse();
    assertThat(stage.cluster.status(node)).filteredOn(ShardStatus::caughtUp).hasSize(1);

    trap.open();
    assertThat(stage.time.runUntil(node.host()::steady, 10_000)).isTrue();
    assertThat(stage.cluster.status(node)).filteredOn(ShardStatus::caughtUp).hasSize(2);
  }
}
