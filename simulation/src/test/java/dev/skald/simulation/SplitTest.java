package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.Lane;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.state.UpperHalf;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.simulation.check.FinalState;
import dev.skald.simulation.lab.Alarm;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Lab;
import dev.skald.simulation.lab.Relay;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.lab.Trip;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.storage.SimStorage;
import dev.skald.tidewell.Checkout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Work that is under way while shards split, once and twice in a row. Keys are placed by eighths of
 * all hashes. Of two shards, eighths 3 and 7 go to a new shard at each of the first two splits.
 */
class SplitTest {
  private static final int EIGHTH = Topology.HASHES / 8;
  private static final int MIDDLE = Topology.HASHES / 2;

  @Test
  void aFenceStillStopsItsStep() {
    playWithOneSplitAndTwo(
        (stage, splits) -> {
          String id = keyIn(stage, 3, "trip");
          String account = keyIn(stage, 7, "account");
          Network.Trap steps = stage.trap(0, 1, Lane.STEPS);
          stage.startTrip(id, account);
          assertThat(stage.awaitEnd(Trip.DIRECT, id)).isEqualTo("compensated");
          split(stage, splits, 3, 7);
          steps.open();
          stage.finish();
          steps.caught().forEach(stage.network::deliver);
          stage.time.runFor(1000);
          stage.finish();
          assertThat(stage.effects(account)).isEmpty();
        });
  }

  @Test
  void aNewShardsReleaseDoesNotOvertakeItsParentsStep() {
    playWithOneSplitAndTwo(
        (stage, splits) -> {
          String id = keyIn(stage, 3, "trip");
          String account = keyIn(stage, 7, "account");
          Network.Trap steps = trapOrdinaryFromFirstShard(stage);
          stage.startTrip(id, account);
          split(stage, splits, 3);
          assertThat(stage.status(Trip.DIRECT, id)).isEqualTo("running");
          assertThat(stage.awaitEnd(Trip.DIRECT, id)).isEqualTo("compensated");
          stage.time.runFor(3000);
          steps.open();
          stage.finish();
          assertThat(stage.effects(account)).isEmpty();
        });
  }

  @Test
  void parkedEventsGoWithTheirObject() {
    playWithOneSplitAndTwo(
        (stage, splits) -> {
          String hub = keyIn(stage, 7, "relay");
          stage.call("relay", "ann", new Relay.Emit(hub, 3, Flaw.throwing("poison", 9999), 0));
          stage.await(() -> stage.stalled().contains("flaw poison"));
          split(stage, splits, 7);
          stage.call("relay", "ann", new Relay.Emit(hub, 2, Flaw.NONE, 0));
          assertThat(stage.stalled()).containsOnlyOnce("flaw poison");
          assertThat(stage.client.state("relay", hub, Relay.class).heard()).isEmpty();
          Lab.mend("poison");
          stage.finish();
          assertThat(stage.client.state("relay", hub, Relay.class))
              .isEqualTo(new Relay(Map.of(), Map.of("ann", 5), List.of()));
        });
  }

  @Test
  void schedulesThatFallDueMeanwhileFireOnceInOneHalf() {
    playWithOneSplitAndTwo(
        (stage, splits) -> {
          List<String> alarms = keysIn(stage, 4, 8, "alarm");
          for (String alarm : alarms) {
            // The flaw never strikes twice, and counts the handler's runs in all shards.
            Flaw counter = Flaw.throwing(alarm, 1);
            long later = stage.time.trueMillis() + 60_000;
            stage.call("alarm", alarm, new Alarm.Once("later", 1, later, counter));
            stage.call("alarm", alarm, new Alarm.Repeat("often", 2, 20, 100, Flaw.NONE));
          }
          split(stage, splits, 7);
          stage.finish();
          for (String alarm : alarms) {
            assertThat(Lab.runs(alarm)).isEqualTo(2);
            assertThat(stage.client.state("alarm", alarm, Alarm.class))
                .isEqualTo(new Alarm(Map.of(), 101, List.of()));
          }
        });
  }

  @Test
  void anUnknownChargeIsResolvedUnderItsOwnKey() {
    playWithOneSplitAndTwo(
        (stage, splits) -> {
          String id = keyIn(stage, 7, "checkout");
          stage.provider.setMoods(() -> Provider.Mood.DROP_REPLY);
          stage.start(Checkout.SAGA, id, stage.cart("tea", "ada", 100));
          stage.await(() -> !stage.provider.charges(id).isEmpty());
          split(stage, splits, 7);
          assertThat(stage.status(Checkout.SAGA, id)).isEqualTo("running");
          stage.provider.setMoods(() -> Provider.Mood.NORMAL);
          assertThat(stage.awaitEnd(Checkout.SAGA, id)).isEqualTo("completed");
          stage.finish();
          assertThat(stage.provider.keys(id)).hasSize(1);
          assertThat(stage.provider.charges(id)).singleElement().matches(Provider.Charge::stands);
        });
  }

  @Test
  void eventsKeepTheirOrderWhenSenderAndReceiverBothSplit() {
    playWithOneSplitAndTwo(
        (stage, splits) -> {
          List<String> senders = keysIn(stage, 0, 4, "relay");
          List<String> hearers = keysIn(stage, 4, 8, "relay");
          emit(stage, senders, hearers);
          stage.finish();
          Network.Trap held = trapOrdinaryFromFirstShard(stage);
          emit(stage, senders, hearers);
          for (int i = 0; i < splits; i++) {
            split(stage, 1, 3, 7);
            emit(stage, senders, hearers);
          }
          stage.time.runFor(3000);
          assertHeard(stage, senders, hearers, 1);
          held.open();
          emit(stage, senders, hearers);
          stage.finish();
          assertHeard(stage, senders, hearers, 3 + splits);
        });
  }

  @Test
  void aSharedParcelOutlastsItsLeaderUntilBothHalvesOfItsReceiverHaveConfirmed() {
    Stage.play(
        2,
        stage -> {
          List<String> senders = keysIn(stage, 0, 1, "relay");
          List<String> hearers = keysIn(stage, 4, 8, "relay");
          Network.Trap toWhole = stage.trap(0, 1, Lane.EVENTS);
          emit(stage, senders, hearers);
          split(stage, 1, 7);
          Network.Trap toUpper = stage.trap(0, 2, Lane.EVENTS);
          toWhole.open();
          stage.await(() -> !toUpper.caught().isEmpty());
          emit(stage, senders, hearers);
          stage.time.runFor(1000);
          assertHeard(stage, senders, hearers.subList(0, 2), 2);

          stage.blackout();
          toUpper.open();
          stage.finish();
          assertHeard(stage, senders, hearers, 2);
        });
  }

  @Test
  void aNewShardsMessagesToItselfWaitForThoseThatItsParentStillHolds() {
    int hops = 5000;
    Stage.play(
        new Layout(3, 2, 1, new Settings(Stage.RETENTION, 1 << 20, 8)),
        stage -> {
          String key = keyIn(stage, 7, "relay");
          Network.Trap fromParent = trapOrdinaryFromFirstShard(stage);
          stage.call("relay", key, new Relay.Rally(hops));
          split(stage, 1, 7);
          stage.call("relay", key, new Relay.Emit(key, 1, Flaw.NONE, 0));
          stage.time.runFor(2000);
          assertThat(fromParent.caught()).as("parcels that the split left over").isNotEmpty();
          fromParent.open();
          stage.finish();

          Relay relay = stage.client.state("relay", key, Relay.class);
          assertThat(relay.wrong()).isEmpty();
          assertThat(relay.heard()).containsEntry(key, hops + 1);
        });
  }

  @Test
  void aNewShardsMessageToItselfIsOfferedAgainThoughNoOtherFollows() {
    Stage.play(
        1,
        stage -> {
          String sender = keyIn(stage, 7, "relay");
          String hearer = keyIn(stage, 6, "relay");
          Network.Trap fromParent = trapOrdinaryFromFirstShard(stage);
          // This rally stays in the lower half, and keeps a parcel unconfirmed at the split.
          stage.call("relay", keyIn(stage, 0, "relay"), new Relay.Rally(20_000));
          split(stage, 1, 7);
          stage.time.runFor(30_000); // Leaders settle, since a new one would offer it afresh.
          stage.call("relay", sender, new Relay.Emit(hearer, 1, Flaw.NONE, 0));
          stage.time.runFor(2000);
          assertThat(fromParent.caught()).as("parcels that the split left over").isNotEmpty();
          assertThat(stage.client.state("relay", hearer, Relay.class).heard()).isEmpty();
          fromParent.open();
          stage.time.runFor(10_000);

          assertThat(stage.client.state("relay", hearer, Relay.class).heard())
              .containsEntry(sender, 1);
          stage.finish();
        });
  }

  @Test
  void aBatchThroughAGatewayThatMissedTheSplitRunsOnceAndInOrder() {
    Stage.play(
        new Layout(5, 2, 1, new Settings(Stage.RETENTION, 4 << 10, 8)),
        stage -> {
          Node stale =
              stage.cluster.nodes().stream()
                  .filter(node -> !stage.cluster.topology().shardOf(0).isOn(node.index()))
                  .findFirst()
                  .orElseThrow();
          Runnable heal = stage.network.isolate(List.of(stale.index()));
          split(stage, 2, 7);
          List<String> tapes = keysIn(stage, 0, 8, "tape");
          List<Request> batch = new ArrayList<>();
          for (int mark : Stage.upTo(3)) {
            Tape.Append append = new Tape.Append(mark, false, Flaw.NONE, "");
            tapes.forEach(tape -> batch.add(stage.client.call("tape", tape, append)));
          }
          assertThat(stale.host().clusterMap().topology().shards()).hasSize(1);
          heal.run();
          List<Response> answers = new ArrayList<>();
          stale.submit(batch, answers::addAll);
          stage.await(() -> !answers.isEmpty());
          assertThat(answers).extracting(Response::status).containsOnly(200);
          stage.finish();
          tapes.forEach(tape -> assertThat(stage.marks(tape)).isEqualTo(Stage.upTo(3)));
        });
  }

  @Test
  void bothHalvesServeThoughANodeDiesAsTheSplitCommits() {
    Stage.play(
        1,
        stage -> {
          List<String> tapes = List.of(keyIn(stage, 0, "tape"), keyIn(stage, 7, "tape"));
          tapes.forEach(tape -> stage.append(tape, 1, 3));
          Node victim = stage.leader(0);
          new Reshaper(stage.cluster).split(stage.cluster.topology().shardOf(0));
          assertThat(stage.time.runUntil(() -> stage.cluster.topology().shards().size() == 2, 2000))
              .isTrue();
          victim.losePower();
          victim.disk().wipe();
          tapes.forEach(tape -> stage.append(tape, 4, 200));
          FinalState.awaitCheckpoints(stage.cluster);
          victim.start();
          stage.finish();
          tapes.forEach(tape -> assertThat(stage.marks(tape)).isEqualTo(Stage.upTo(200)));
        });
  }

  @Test
  void noStoreGoesPastASplitUntilItHasBeenCopied() {
    Stage.play(
        1,
        stage -> {
          String upper = keyIn(stage, 7, "tape");
          stage.append(upper, 1, 3);
          List<Node> nodes = stage.cluster.nodes();
          nodes.forEach(node -> node.disk().setExportsFail(true));
          split(stage, 1, 7);
          stage.time.runFor(20_000);

          assertThat(nodes)
              .noneMatch(node -> node.disk().rows(0).containsKey(UpperHalf.KEY.bytes()));
          nodes.forEach(node -> node.disk().setExportsFail(false));
          stage.blackout();
          stage.finish();
          assertThat(stage.marks(upper)).isEqualTo(Stage.upTo(3));
        });
  }

  @Test
  void noSnapshotSkipsASplitUntilTheNewShardHasCommitted() {
    Stage.play(
        1,
        stage -> {
          String lower = keyIn(stage, 0, "tape");
          String upper = keyIn(stage, 7, "tape");
          stage.append(upper, 1, 3);
          Node late = stage.cluster.node(2);
          SimStorage.Image before = late.disk().copy();
          Network.Trap child = stage.network.trap(SplitTest::amongUpperHalf);
          split(stage, 1, 7);
          late.crash();
          late.disk().restore(before);
          stage.append(lower, 1, 600);
          stage.time.runFor(10_000);
          // Only their rows can now tell the others that the split is not over.
          stage.others(late).forEach(Node::crash);
          stage.cluster.nodes().forEach(Node::start);
          stage.time.runFor(20_000);

          assertThat(stage.marks(lower)).isEqualTo(Stage.upTo(600));
          assertThat(late.disk().position(0)).isLessThan(stage.leader(0).disk().position(MIDDLE));
          child.open();
          stage.finish();
          assertThat(stage.marks(upper)).isEqualTo(Stage.upTo(3));
        });
  }

  @Test
  void aNodeThatSkipsASplitBySnapshotWaitsForNoCopy() {
    Stage.play(
        1,
        stage -> {
          Node late = stage.cluster.node(2);
          late.crash();
          split(stage, 1, 7);
          stage.append(keyIn(stage, 0, "tape"), 1, 600);
          stage.time.runFor(10_000);
          late.disk().wipe();
          for (int restarts = 0; restarts < 3; restarts++) {
            late.start();
            stage.time.runFor(1500);
            late.crash();
          }

          assertThat(late.disk().position(MIDDLE).index()).isPositive();
        });
  }

  @Test
  void restartsDoNotRenewTheWaitForALowerHalfThatCannotCopy() {
    Stage.play(
        1,
        stage -> {
          Node late = stage.cluster.node(2);
          late.crash();
          split(stage, 1, 7);
          stage.append(keyIn(stage, 0, "tape"), 1, 600);
          var unused =
              stage.network.trap(
                  frame ->
                      frame.kind() == Frames.Kind.REPLICATION
                          && frame.to() == 2
                          && !amongUpperHalf(frame));
          for (int restarts = 0; restarts < 3; restarts++) {
            late.start();
            stage.time.runFor(1500);
            late.crash();
          }

          assertThat(late.disk().position(MIDDLE).index()).isPositive();
        });
  }

  @Test
  void aDiskFromBeforeTheSplitDoesNotFoundTheNewShardAgain() {
    Stage.play(
        1,
        stage -> {
          String tape = keyIn(stage, 7, "tape");
          Node forgetful = stage.cluster.node(1);
          stage.finish();
          SimStorage.Image before = forgetful.disk().copy();
          split(stage, 1, 7);
          stage.finish();
          Network.Trap toLaggard = stage.network.trap(f -> amongUpperHalf(f) && f.to() == 2);
          stage.append(tape, 1, 1);

          // Only node 0 has the write now, and its replica of the new shard is cut off.
          Network.Trap witness =
              stage.network.trap(f -> amongUpperHalf(f) && (f.from() == 0 || f.to() == 0));
          forgetful.crash();
          forgetful.disk().restore(before);
          toLaggard.open();
          forgetful.start();
          stage.time.runFor(10_000);
          witness.open();
          stage.finish();
          assertThat(stage.marks(tape)).containsExactly(1);
        });
  }

  @Test
  void journalsReadOnAcrossASplit() {
    Stage.play(
        1,
        stage -> {
          String tape = keyIn(stage, 7, "tape");
          stage.append(tape, 1, 3);
          split(stage, 2, 7);
          stage.append(tape, 4, 6);
          stage.finish();
          assertThat(stage.client.askOk(Request.journal("tape", tape, "", 0)).path("entries"))
              .extracting(entry -> entry.path("body").path("mark").asInt())
              .containsExactlyElementsOf(Stage.upTo(6).reversed());
        });
  }

  @Test
  void anOperatorsOrderHalvesAShardOnceHoweverOftenItIsRepeated() {
    Stage.play(
        1,
        stage -> {
          assertThat(new Reshaper(stage.cluster).settle(60_000)).isTrue();
          for (int i = 0; i < 4; i++) {
            stage.client.askOk(Request.cluster("split", "0-" + Topology.HASHES, Bytes.EMPTY));
            stage.time.runFor(1000L * i);
          }
          stage.finish();
          assertThat(stage.cluster.topology().shards()).hasSize(2);
          assertThat(List.of("0", "-1-5", "1-" + Topology.HASHES, "0-7", "0-9999999999", "0-0"))
              .extracting(
                  range -> stage.client.ask(Request.cluster("split", range, Bytes.EMPTY)).status())
              .containsExactly(400, 400, 404, 404, 404, 404);
        });
  }

  /** Plays the script on two shards, and tells it how many times to split. */
  private static void playWithOneSplitAndTwo(ObjIntConsumer<Stage> script) {
    for (int splits : List.of(1, 2)) {
      Stage.play(2, stage -> script.accept(stage, splits));
    }
  }

  /** Splits the shard that holds each of these eighths, so many times. */
  private static void split(Stage stage, int times, int... eighths) {
    Reshaper reshaper = new Reshaper(stage.cluster);
    for (int i = 0; i < times; i++) {
      for (int eighth : eighths) {
        int hash = eighth * EIGHTH;
        double before = stage.cluster.topology().shardOf(hash).share();
        stage.await(
            () -> {
              ShardSpec shard = stage.cluster.topology().shardOf(hash);
              if (shard.share() == before) {
                reshaper.split(shard);
              }
              return shard.share() < before;
            });
      }
    }
  }

  private static boolean amongUpperHalf(Network.Frame frame) {
    return frame.kind() == Frames.Kind.REPLICATION && frame.target() == MIDDLE;
  }

  private static Network.Trap trapOrdinaryFromFirstShard(Stage stage) {
    return stage.network.trap(
        frame ->
            frame.kind() == Frames.Kind.PARCEL
                && Bytes.getInt(frame.bytes(), 5) == 0
                && frame.bytes()[9] != Lane.URGENT.ordinal());
  }

  private static void emit(Stage stage, List<String> senders, List<String> hearers) {
    for (String sender : senders) {
      hearers.forEach(to -> stage.call("relay", sender, new Relay.Emit(to, 2, Flaw.NONE, 0)));
    }
  }

  private static void assertHeard(
      Stage stage, List<String> senders, List<String> hearers, int rounds) {
    for (Relay relay : stage.client.states("relay", hearers, Relay.class)) {
      assertThat(relay.wrong()).isEmpty();
      assertThat(relay.heard()).containsOnlyKeys(senders);
      assertThat(relay.heard().values()).containsOnly(2 * rounds);
    }
  }

  private static List<String> keysIn(Stage stage, int from, int to, String type) {
    return IntStream.range(from, to).mapToObj(eighth -> keyIn(stage, eighth, type)).toList();
  }

  private static String keyIn(Stage stage, int eighth, String type) {
    while (true) {
      String key = stage.client.newName(type);
      if (new Address(type, key).hash() / EIGHTH == eighth) {
        return key;
      }
    }
  }
}
