package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.directory.Overview;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.simulation.load.SpreadLoad;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.storage.SimStorage;
import dev.skald.tidewell.Checkout;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** What the directory does as nodes come, go and die. */
class GrowthTest {
  private static final long REBUILD_MILLIS = 10_000;
  private static final int CHECKOUTS = 150;

  @Test
  void newNodesTakeAnEvenShareUnderLoad() {
    play(
        3,
        12,
        0,
        (stage, operator) -> {
          SpreadLoad load = drive(stage);
          add(stage, operator, 3);

          Overview after = settled(operator);

          assertThat(after.nodes()).allMatch(node -> node.replicas() == 6);
          stage.time.runFor(10_000); // A new node takes its shards over one at a time.
          assertThat(settled(operator).nodes())
              .allMatch(node -> node.leads() >= 1 && node.leads() <= 3);
          assertThat(load.audit()).isEqualTo(CHECKOUTS);
          stage.finish();
        });
  }

  @Test
  void replicasEndInDifferentZones() {
    play(
        3,
        12,
        3,
        (stage, operator) -> {
          add(stage, operator, 3);

          Overview after = settled(operator);

          assertThat(after.crowdedShards()).isZero();
          assertThat(after.nodes()).allMatch(node -> node.replicas() == 6);
        });
  }

  @Test
  void everyFounderCanBeRemovedAndNoOldDiskRevivesItsShards() {
    play(
        3,
        2,
        0,
        (stage, operator) -> {
          List<Node> founders = List.copyOf(stage.cluster.nodes());
          stage.append("t", 1, 10);
          SimStorage.Image old = founders.getFirst().disk().copy();
          add(stage, operator, 3);
          founders.forEach(founder -> assertThat(tell(stage, "remove", founder)).isEqualTo(200));
          stage.await(() -> founders.stream().allMatch(Node::removed));
          stage.append("t", 11, 20);

          // Only the founders can hear each other: one from the past, one empty and one sound.
          Runnable mend = stage.network.isolate(List.of(0, 1, 2));
          founders.forEach(Node::losePower);
          founders.get(0).disk().restore(old);
          founders.get(1).disk().wipe();
          founders.forEach(Node::start);
          stage.time.runFor(3000);

          Request read = Request.read("tape", "t");
          assertThat(stage.cluster.ask(founders.getFirst(), read).status()).isEqualTo(503);
          mend.run();
          stage.blackout();
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(20));
          stage.finish();
        });
  }

  @Test
  void aNodeThatStaysDeadIsRebuiltAndGetsItsShareBackOnReturn() {
    play(
        5,
        10,
        0,
        (stage, operator) -> {
          SpreadLoad load = drive(stage);
          Node dead = stage.cluster.node(0);
          dead.losePower();
          stage.await(() -> stage.cluster.topology().shardsOn(0).isEmpty());

          // A death before the last new group has started needs an operator: see MovingTest.
          stage.await(() -> inNewGroups(stage));

          // Every shard has three live copies again, so it outlasts another death.
          Node second = stage.cluster.node(1);
          second.losePower();
          assertThat(load.audit()).isEqualTo(CHECKOUTS);

          dead.start();
          second.start();
          stage.world.awaitHealth();
          assertThat(settled(operator).nodes()).allMatch(node -> node.replicas() >= 5);
          stage.finish();
        });
  }

  @Test
  void aDeadNodesShardsAreShownWithTheirNewLeaders() {
    play(
        3,
        9,
        0,
        (stage, operator) -> {
          settled(operator);
          stage.cluster.node(2).losePower();
          stage.time.runFor(REBUILD_MILLIS - 2500);

          List<Overview.Node> nodes = operator.look().orElseThrow().nodes();

          assertThat(nodes.get(2).alive()).isFalse();
          assertThat(nodes.get(2).leads()).isZero();
          assertThat(nodes.get(2).load()).isZero();
          assertThat(nodes.get(0).leads() + nodes.get(1).leads()).isEqualTo(9);
        });
  }

  @Test
  void aNewLeaderOfTheDirectoryShowsNoLiveNodeAsDead() {
    play(
        3,
        3,
        0,
        (stage, operator) -> {
          settled(operator);
          for (Node node : stage.cluster.nodes().subList(0, 2)) {
            assertThat(tell(stage, "lead-nothing", node)).isEqualTo(200);
            for (int look = 0; look < 200; look++) {
              stage.time.runFor(20);
              assertThat(operator.look().orElseThrow().nodes()).allMatch(Overview.Node::alive);
            }
          }
        });
  }

  @Test
  void aShortOutageMovesNothing() {
    play(
        5,
        10,
        0,
        (stage, operator) -> {
          settled(operator);
          Topology before = stage.cluster.topology();

          stage.cluster.node(3).losePower();
          stage.time.runFor(REBUILD_MILLIS - 2500);
          stage.cluster.node(3).start();
          stage.time.runFor(REBUILD_MILLIS);

          assertThat(stage.cluster.topology().shards()).isEqualTo(before.shards());
        });
  }

  @Test
  void aNodeThatOnlyItsPeersHearIsRebuiltOnceItDiesAndNoSooner() {
    play(
        9,
        9,
        0,
        (stage, operator) -> {
          settled(operator);
          Topology before = stage.cluster.topology();

          // It shares no shard with the directory's nodes, and no relay carries its reports.
          stage.network.trap(frame -> frame.from() == 5 && frame.kind() == Frames.Kind.RELAY);
          stage.network.cut(List.of(5), List.of(0, 1, 2));
          stage.time.runFor(3 * REBUILD_MILLIS);

          assertThat(
                  operator.lookThrough(stage.cluster.node(0)).orElseThrow().nodes().get(5).alive())
              .isFalse();
          assertThat(stage.cluster.topology().shards()).isEqualTo(before.shards());

          stage.cluster.node(5).losePower();
          stage.time.runFor(REBUILD_MILLIS - 2500);
          assertThat(stage.cluster.topology().shards()).isEqualTo(before.shards());
          stage.await(() -> stage.cluster.topology().shardsOn(5).isEmpty());
        });
  }

  @Test
  void aMassLossRebuildsOnlyWhatAnOperatorAsksFor() {
    play(
        9,
        9,
        0,
        (stage, operator) -> {
          settled(operator);
          Topology before = stage.cluster.topology();

          stage.cluster.node(3).losePower();
          stage.cluster.node(7).losePower();
          stage.time.runFor(2 * REBUILD_MILLIS);

          assertThat(stage.cluster.topology().shards()).isEqualTo(before.shards());
          assertThat(operator.look().orElseThrow().rebuildsHeld()).isTrue();
          assertThat(tell(stage, "remove", stage.cluster.node(3))).isEqualTo(200);
          stage.await(() -> stage.cluster.topology().shardsOn(3).isEmpty());
        });
  }

  @Test
  void theWaitForARebuildDoesNotRunDuringAnOutage() {
    play(
        9,
        9,
        0,
        (stage, operator) -> {
          settled(operator);
          Topology before = stage.cluster.topology();
          List<Node> away = List.of(stage.leader(0), stage.cluster.node(3), stage.cluster.node(7));
          away.forEach(Node::losePower);
          stage.time.runFor(2 * REBUILD_MILLIS);

          // The first takes the directory back, which must not make it forget the outage.
          away.get(0).start();
          away.get(1).start();
          stage.time.runFor(REBUILD_MILLIS * 3 / 4);

          assertThat(stage.cluster.topology().shards()).isEqualTo(before.shards());
          stage.await(() -> stage.cluster.topology().shardsOn(7).isEmpty());
        });
  }

  @Test
  void shardsElectAndSagasFinishWhileTheDirectoryIsDown() {
    play(
        9,
        9,
        0,
        (stage, operator) -> {
          ShardSpec shard = stage.cluster.topology().shards().get(4);
          stage.cluster.node(0).losePower();
          stage.cluster.node(1).losePower();
          stage.cluster.node(shard.nodes().getFirst()).losePower();
          String id = stage.keyOn(4, "checkout", "order");

          stage.start(
              Checkout.SAGA,
              id,
              stage.cart(stage.keyOn(5, "stock"), stage.keyOn(6, "wallet"), 100));

          assertThat(stage.awaitEnd(Checkout.SAGA, id)).isEqualTo("completed");
          assertThat(operator.look()).isEmpty();
        });
  }

  @Test
  void aShardRestartsAndServesWhileTheDirectoryIsDownThoughItsNodesAreNotYetHealthy() {
    play(
        9,
        9,
        0,
        (stage, operator) -> {
          String tape = stage.keyOn(4, "tape");
          stage.append(tape, 1, 3);
          List<Node> holders = List.of(stage.cluster.node(0), stage.cluster.node(1));
          List<Node> members =
              stage.cluster.topology().shards().get(4).nodes().stream()
                  .map(stage.cluster::node)
                  .toList();
          holders.forEach(Node::losePower);
          members.forEach(Node::losePower);
          members.forEach(Node::start);

          stage.append(tape, 4, 6);

          assertThat(stage.marks(tape)).isEqualTo(Stage.upTo(6));
          assertThat(members).noneMatch(Node::saysHealthy);
          holders.forEach(Node::start);
          stage.finish();
        });
  }

  @Test
  void mistakesAreRefused() {
    play(
        3,
        1,
        0,
        (stage, operator) -> {
          String good = "{\"peer\":\"h:2\",\"http\":\"http://h:1\",\"machine\":\"h\"}";
          assertThat(tell(stage, "drain", stage.cluster.node(0))).isEqualTo(409);
          assertThat(ask(stage, "remove", "nobody", "")).isEqualTo(404);
          assertThat(ask(stage, "add", "n0", good)).isEqualTo(409);
          assertThat(ask(stage, "add", "a b", good)).isEqualTo(400);
          assertThat(ask(stage, "add", "x", "{")).isEqualTo(400);
          assertThat(ask(stage, "add", "x", good.replace("h:2", "h:70000"))).isEqualTo(400);
          assertThat(ask(stage, "add", "x", good)).isEqualTo(200);
          assertThat(ask(stage, "add", "x", good)).isEqualTo(200);
          assertThat(ask(stage, "add", "y", good)).isEqualTo(409);
          assertThat(operator.look().orElseThrow().nodes()).hasSize(4);
          // A node that has never started is no home for a third copy.
          assertThat(tell(stage, "drain", stage.cluster.node(0))).isEqualTo(409);
        });
  }

  @Test
  void anAdditionMayBeRepeatedAfterItsNodeHasJoined() {
    play(
        3,
        1,
        0,
        (stage, operator) -> {
          operator.add();
          stage.await(() -> stage.cluster.nodes().size() == 4 && stage.cluster.healthy());
          String same = "{\"peer\":\"n3:2\",\"http\":\"http://n3:1\",\"machine\":\"n3\"}";

          assertThat(ask(stage, "add", "n3", same)).isEqualTo(200);
          assertThat(operator.look().orElseThrow().nodes().getLast().state()).isEqualTo("active");
          assertThat(ask(stage, "add", "n3", same.replace("n3:2", "n3:3"))).isEqualTo(409);
        });
  }

  @Test
  void anIdleNodeSendsNoMoreInALargerCluster() {
    Scale.Traffic small = new Scale(15).measure();
    Scale.Traffic large = new Scale(60).measure();

    assertThat(large.framesPerNodeSecond()).isLessThan(1.02 * small.framesPerNodeSecond());
    assertThat(large.meanPeers()).isLessThan(small.meanPeers() + 2);
  }

  private static void play(int nodes, int shards, int zones, BiConsumer<Stage, Reshaper> script) {
    Layout layout = new Layout(nodes, 2, shards, new Settings(Stage.RETENTION, 4 << 10, 8));
    Stage.play(
        layout.with(new Growth(0, Duration.ofMillis(REBUILD_MILLIS)), zones),
        stage -> script.accept(stage, new Reshaper(stage.cluster)));
  }

  private static boolean inNewGroups(Stage stage) {
    return stage.cluster.nodes().stream()
        .flatMap(node -> stage.cluster.status(node).stream())
        .allMatch(replica -> replica.caughtUp() && !replica.nodes().contains(0));
  }

  private static SpreadLoad drive(Stage stage) {
    SpreadLoad load = new SpreadLoad(stage.client, stage.time, stage.cluster.newRandom(), 20);
    for (int i = 0; i < CHECKOUTS; i++) {
      stage.time.afterMillis(40L * i, load::act);
    }
    return load;
  }

  private static void add(Stage stage, Reshaper operator, int count) {
    for (int i = 0; i < count; i++) {
      int before = stage.cluster.nodes().size();
      operator.add();
      stage.await(() -> stage.cluster.nodes().size() > before && stage.cluster.healthy());
    }
  }

  private static Overview settled(Reshaper operator) {
    assertThat(operator.settle(60_000)).isTrue();
    return operator.look().orElseThrow();
  }

  private static int tell(Stage stage, String verb, Node node) {
    return ask(stage, verb, node.toString(), "");
  }

  private static int ask(Stage stage, String verb, String name, String body) {
    return stage.client.ask(Request.cluster(verb, name, body.getBytes(UTF_8))).status();
  }
}
