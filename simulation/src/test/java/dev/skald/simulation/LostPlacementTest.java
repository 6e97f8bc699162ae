package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.Lane;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Order;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Relay;
import dev.skald.simulation.lab.Tape;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.storage.SimStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Splits and moves that a shard loses with a node, and that other nodes remember. */
class LostPlacementTest {
  private static final Settings SETTINGS = new Settings(Stage.RETENTION, 4 << 10, 8);
  private static final Layout LAYOUT = new Layout(4, 1, 4, SETTINGS);
  private static final Layout ONE_SHARD = new Layout(5, 1, 1, SETTINGS);

  @ParameterizedTest
  @CsvSource({"false, 3, 1", "true, 3, 1", "true, 4, 1", "false, 3, 2"})
  void aLostSplitIsMadeAgain(boolean splitBefore, int shard, int halvings) {
    Stage.play(
        LAYOUT,
        stage -> {
          stage.world.awaitHealth();
          if (splitBefore) {
            split(stage, shard(stage, 3));
          }
          ShardSpec whole = shard(stage, shard);
          List<String> tapes = Stream.generate(() -> stage.keyOn(shard, "tape")).limit(16).toList();
          tapes.forEach(tape -> stage.append(tape, 1, 1));
          Node lost = loseSplits(stage, whole, halvings, () -> {});

          stage.cluster.assumeLost(lost, stage.others(lost));

          for (String tape : tapes) {
            stage.append(tape, 2, 2);
            assertThat(stage.marks(tape)).containsExactly(1, 2);
          }
          lost.start();
          stage.time.runFor(5000);
          stage.finish();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theUpperHalfOfARemadeSplitTakesEveryNewEvent(int halvings) {
    Stage.play(
        new Layout(6, 1, 6, SETTINGS),
        stage -> {
          stage.world.awaitHealth();
          ShardSpec whole = shard(stage, 3);
          assertThat(shard(stage, 0).nodes()).doesNotContainAnyElementsOf(whole.nodes());
          String sender = stage.keyOn(0, "relay");
          String low = relayIn(stage, whole.lowerHalf().lowerHalf());
          List<String> higher =
              List.of(
                  relayIn(stage, whole.lowerHalf().upperHalf()), relayIn(stage, whole.upperHalf()));
          Node lost = loseSplits(stage, whole, halvings, () -> emit(stage, sender, low, 10));

          stage.cluster.assumeLost(lost, stage.others(lost));
          Network.Trap waiting = stage.trap(0, 3, Lane.EVENTS);
          emit(stage, sender, low, 1);
          stage.await(() -> !waiting.caught().isEmpty());
          Network.Frame parcel = waiting.caught().getLast();
          waiting.open();

          for (int i = 0; i < 600; i++) { // One of these repeats comes before each split.
            for (int node : whole.nodes()) {
              stage.network.deliver(
                  new Network.Frame(parcel.from(), node, parcel.kind(), parcel.bytes()));
            }
            stage.time.runFor(5);
          }

          higher.forEach(relay -> emit(stage, sender, relay, 3));
          stage.time.runFor(10_000);
          for (String relay : higher) {
            Relay state = stage.client.state("relay", relay, Relay.class);
            assertThat(state.heard()).containsEntry(sender, 3);
            assertThat(state.wrong()).isEmpty();
          }
          stage.await(() -> !stage.stalled().contains("has not ended"));
        });
  }

  @Test
  void soDoesThatOfOneWhichItsShardLearnsOfLate() {
    Stage.play(
        new Layout(6, 1, 6, SETTINGS),
        stage -> {
          stage.world.awaitHealth();
          ShardSpec whole = shard(stage, 3);
          String sender = stage.keyOn(0, "relay");
          String low = relayIn(stage, whole.lowerHalf());
          String high = relayIn(stage, whole.upperHalf());
          AtomicBoolean unaware = new AtomicBoolean();
          stage.network.trap(
              frame ->
                  unaware.get()
                      && whole.isOn(frame.to())
                      && !whole.isOn(frame.from())
                      && frame.kind() != Frames.Kind.PARCEL);
          Node lost =
              loseSplits(
                  stage,
                  whole,
                  1,
                  () -> {
                    emit(stage, sender, low, 10);
                    unaware.set(true);
                  });

          stage.cluster.assumeLost(
              lost, whole.nodes().stream().skip(1).map(stage.cluster::node).toList());
          stage.time.runFor(5000);
          emit(stage, sender, low, 1);
          stage.time.runFor(5000);
          unaware.set(false);
          stage.time.runFor(5000);
          emit(stage, sender, high, 3);
          stage.time.runFor(30_000);

          assertThat(stage.client.state("relay", high, Relay.class).heard())
              .containsEntry(sender, 3);
          assertThat(stage.client.state("relay", low, Relay.class).heard()).containsKey(sender);
        });
  }

  @Test
  void aShardThatHasLostASplitFiresNoScheduleOfItsLiveUpperHalf() {
    Stage.play(
        new Layout(6, 1, 6, SETTINGS),
        stage -> {
          stage.world.awaitHealth();
          ShardSpec whole = shard(stage, 3);
          List<Integer> elsewhere = shard(stage, 0).nodes();
          String receiver = stage.keyOn(0, "relay");
          String sender = relayIn(stage, whole.upperHalf());
          long due = stage.time.trueMillis() + 5000;
          stage.call("relay", sender, new Relay.EmitAt(receiver, due));
          Runnable moveUpperHalf =
              () -> {
                stage.await(() -> stepTowards(stage, 4, elsewhere));
                // At once, or the directory would move it back.
                whole.nodes().forEach(node -> stage.cluster.node(node).crash());
              };
          Node lost = loseSplits(stage, whole, 1, moveUpperHalf);

          stage.cluster.assumeLost(lost, stage.others(lost));
          stage.time.runFor(10_000);

          Relay state = stage.client.state("relay", receiver, Relay.class);
          assertThat(state.heard()).containsEntry(sender, 1);
          assertThat(state.wrong()).isEmpty();
          stage.await(() -> !stage.stalled().contains("has not ended"));
        });
  }

  @Test
  void aGroupThatWasReplacedDoesNotServeAgain() {
    Stage.play(
        ONE_SHARD,
        stage -> {
          loseMove(stage);
          Network.Trap news = stage.network.trap(frame -> frame.from() > 2 || frame.to() > 2);
          Node lost = stage.cluster.node(0);
          stage.cluster.assumeLost(lost, stage.others(lost));
          stage.time.runFor(3000);

          Request call = stage.client.call("tape", "t", new Tape.Append(3, false, Flaw.NONE, ""));
          assertThat(stage.cluster.ask(stage.cluster.node(1), call).status()).isIn(429, 503);
          news.open();
          stage.client.askOk(call);
          assertThat(stage.marks("t")).containsExactly(1, 2, 3);
        });
  }

  @Test
  void aShardThatHasLostAMoveCanMoveAgain() {
    Stage.play(
        ONE_SHARD,
        stage -> {
          loseMove(stage);
          Node newcomer = stage.cluster.node(3);
          newcomer.crash();
          newcomer.disk().wipe();
          newcomer.start();
          Node lost = stage.cluster.node(0);
          stage.cluster.assumeLost(lost, stage.others(lost));

          stage.append("t", 3, 3);
          move(stage, List.of(4, 1, 3));
          assertThat(stage.marks("t")).containsExactly(1, 3);
        });
  }

  /** Gives the replica that dies. The other two start with disks from before the splits. */
  private static Node loseSplits(Stage stage, ShardSpec whole, int halvings, Runnable doomed) {
    stage.time.runFor(500);
    Node lost = stage.cluster.node(whole.nodes().getFirst());
    List<Node> old = whole.nodes().stream().skip(1).map(stage.cluster::node).toList();
    List<SimStorage.Image> disks = old.stream().map(node -> node.disk().copy()).toList();
    for (int i = 0; i < halvings; i++) {
      stage.cluster.topology().shards().stream()
          .filter(part -> whole.holds(part.id()))
          .forEach(part -> split(stage, part));
    }
    doomed.run();
    stage.time.runFor(1000);
    lost.crash();
    putBack(old, disks);
    return lost;
  }

  private static String relayIn(Stage stage, ShardSpec range) {
    return Stream.generate(() -> stage.client.newName("relay"))
        .filter(key -> range.holds(new Address("relay", key).hash()))
        .findFirst()
        .orElseThrow();
  }

  private static void emit(Stage stage, String from, String to, int parcels) {
    for (int i = 0; i < parcels; i++) {
      stage.call("relay", from, new Relay.Emit(to, 1, Flaw.NONE, 0));
    }
  }

  /** Node 3 takes the place of 2. Then 0 dies, and 1 and 2 start with disks from before that. */
  private static void loseMove(Stage stage) {
    stage.append("t", 1, 1);
    stage.time.runFor(500);
    List<Node> old = List.of(stage.cluster.node(1), stage.cluster.node(2));
    List<SimStorage.Image> disks = old.stream().map(node -> node.disk().copy()).toList();
    move(stage, List.of(0, 1, 3));
    stage.append("t", 2, 2);
    stage.time.runFor(3000);
    stage.cluster.node(0).crash();
    putBack(old, disks);
  }

  private static void putBack(List<Node> nodes, List<SimStorage.Image> disks) {
    nodes.forEach(Node::crash);
    nodes.forEach(node -> node.disk().restore(disks.get(nodes.indexOf(node))));
    nodes.forEach(Node::start);
  }

  /**
   * Orders one more replica to that place, and says whether all are there. It starts from where the
   * shard is now, since the directory may have moved a replica back.
   */
  private static boolean stepTowards(Stage stage, int number, List<Integer> place) {
    ShardSpec shard = shard(stage, number);
    List<Integer> missing = place.stream().filter(node -> !shard.isOn(node)).toList();
    if (!missing.isEmpty()) {
      List<Integer> next = new ArrayList<>(shard.nodes());
      int stray = next.stream().filter(node -> !place.contains(node)).findFirst().orElseThrow();
      next.set(next.indexOf(stray), missing.getFirst());
      Order order = new Order(shard.id(), shard.epoch(), next);
      stage.cluster.nodes().stream().filter(Node::up).forEach(n -> n.host().carryOut(order));
      stage.time.runFor(50);
    }
    return missing.isEmpty();
  }

  private static void move(Stage stage, List<Integer> place) {
    stage.await(
        () -> {
          ShardSpec shard = shard(stage, 0);
          Order order = new Order(shard.id(), shard.epoch(), place);
          stage.cluster.nodes().stream().filter(Node::up).forEach(n -> n.host().carryOut(order));
          stage.time.runFor(500);
          return shard(stage, 0).nodes().containsAll(place);
        });
  }

  private static ShardSpec shard(Stage stage, int place) {
    return stage.cluster.topology().shards().get(place);
  }

  private static void split(Stage stage, ShardSpec shard) {
    stage.await(
        () -> {
          new Reshaper(stage.cluster).split(shard);
          stage.time.runFor(3000);
          return stage.cluster.topology().shardOf(shard.id()).end() < shard.end();
        });
    stage.time.runFor(3000);
  }
}
