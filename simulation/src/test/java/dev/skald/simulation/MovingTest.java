package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Order;
import dev.skald.core.environment.RejoinPacer;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.storage.SimStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard, founded on nodes 0, 1 and 2 of five, and moved by hand. */
class MovingTest {
  /** No heartbeat is this long, and every append with a batch is. */
  private static final int BATCH_FRAME_BYTES = 70;

  private static final Layout LAYOUT =
      new Layout(5, 1, 1, new Settings(Stage.RETENTION, 4 << 10, 8));

  @Test
  void noCallFailsOrWaitsLongWhileEveryReplicaMoves() {
    play(
        stage -> {
          List<List<Integer>> places =
              List.of(List.of(0, 1, 3), List.of(4, 1, 3), List.of(3, 2, 4), List.of(0, 2, 4));
          int mark = 0;
          for (List<Integer> place : places) {
            order(stage, place);
            for (int after = 0; after < 20; after += shard(stage).nodes().equals(place) ? 1 : 0) {
              // With no idempotency key, a change of leader that was not orderly would give a 503.
              Request call =
                  Client.call("tape", "t", new Tape.Append(++mark, false, Flaw.NONE, ""), "");
              long start = stage.time.micros();
              assertThat(stage.cluster.ask(stage.cluster.node(mark % 5), call).status())
                  .isEqualTo(200);
              assertThat(stage.time.micros() - start).isLessThan(250_000);
              assertThat(mark).isLessThan(2000);
            }
          }
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(mark));
          stage.finish();
        });
  }

  @Test
  void aBystanderFindsANewLeaderWithoutTheDirectory() {
    play(
        stage -> {
          stage.network.trap(frame -> frame.kind() == Frames.Kind.HEARTBEAT_REPLY);
          // Node 4 hears of no move. It asks a member that neither leads nor has left.
          Network.Trap gossip = stage.network.trap(frame -> frame.to() == 4);
          order(stage, List.of(0, 1, 3));
          stage.await(() -> shard(stage).generation() == 1);
          stage.time.runFor(1000);
          order(stage, List.of(3, 0, 1));
          stage.await(() -> stage.leader(0).index() == 3);
          stage.cluster.node(2).losePower();
          stage.network.trap(frame -> frame.from() == 4 && frame.kind() == Frames.Kind.HEARTBEAT);
          gossip.open();
          // Its unanswered reports may have turned it to the dead node, whose detection is not
          // timed here.
          stage.cluster.node(4).suspect(2);
          assertThat(stage.cluster.node(4).host().clusterMap().topology().shardOf(0).epoch())
              .isZero();
          long start = stage.time.micros();

          Request call = stage.client.call("tape", "t", new Tape.Append(1, false, Flaw.NONE, ""));

          assertThat(stage.cluster.ask(stage.cluster.node(4), call).status()).isEqualTo(200);
          assertThat(stage.time.micros() - start).isLessThan(250_000);
        });
  }

  @Test
  void aNewcomerThatIsMeantToLeadWaitsUntilItIsWarm() {
    play(
        stage -> {
          RejoinPacer newcomer = stage.cluster.node(3).host().rejoinPacer();
          newcomer.setCold(true);
          order(stage, List.of(3, 1, 2));
          stage.await(() -> shard(stage).generation() == 1);
          stage.time.runFor(5000);
          assertThat(stage.leader(0).index()).isNotEqualTo(3);

          newcomer.setCold(false);

          stage.await(() -> stage.leader(0).index() == 3);
        });
  }

  @Test
  void aNewcomerCatchesUpFromASnapshot() {
    play(
        stage -> {
          stage.append("t", 1, 800); // More than any simulated log retains.
          order(stage, List.of(3, 1, 2));
          stage.await(() -> shard(stage).generation() == 1);
          stage.append("t", 801, 810);
          stage.cluster.node(0).losePower();
          stage.cluster.node(1).losePower();

          assertThat(stage.trace).anyMatch(line -> line.contains("from a peer's snapshot"));
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(810));
        });
  }

  @Test
  void theNextGroupWaitsUntilTwoOfItsMembersHoldTheLog() {
    play(
        stage -> {
          stage.append("t", 1, 3);
          Network.Trap trap = keepLastBatchFrom(stage, 1, 3);
          order(stage, List.of(0, 1, 3));
          stage.await(() -> !trap.caught().isEmpty());
          stage.time.runFor(2000);
          assertThat(shard(stage).generation()).isZero();

          // The next leader finds the last batch in its log, and finishes the move.
          stage.cluster.node(0).losePower();
          trap.open();
          stage.await(() -> shard(stage).generation() == 1);
          stage.append("t", 4, 6);
          stage.cluster.node(0).start();
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(6));
          stage.finish();
        });
  }

  @Test
  void theOldGroupAcknowledgesNothingOnceTheNextIsAnnounced() {
    play(
        stage -> {
          // Only the old leader ever hears of the next group, and then it is cut off.
          Network.Trap news =
              stage.network.trap(
                  frame ->
                      frame.kind() == Frames.Kind.MAP_UPDATE
                          || frame.kind() == Frames.Kind.HEARTBEAT_REPLY
                          || (frame.kind() == Frames.Kind.MOVE_STATUS && frame.to() != 0));
          order(stage, List.of(0, 1, 3));
          stage.await(() -> shard(stage).generation() == 1);
          Runnable mend = stage.network.isolate(List.of(0));
          stage.time.runFor(2000);
          assertThat(stage.cluster.status(stage.cluster.node(1)).getFirst().leader()).isIn(1, 2);

          Request call = stage.client.call("tape", "t", new Tape.Append(1, false, Flaw.NONE, ""));
          assertThat(stage.cluster.ask(stage.cluster.node(1), call).status()).isIn(429, 503);

          news.open();
          mend.run();
          stage.append("t", 2, 2);
          assertThat(stage.marks("t")).containsExactly(2);
        });
  }

  @Test
  void aLeaderThatDiesBeforeTheNewcomerHasTheLastBatchIsReplacedFirst() {
    play(
        stage -> {
          stage.append("t", 1, 3);
          Network.Trap trap = keepLastBatchFrom(stage, 3);
          order(stage, List.of(0, 1, 3));
          stage.await(() -> !trap.caught().isEmpty());
          stage.time.runFor(120); // The follower has heard that the leader holds it.
          stage.cluster.node(0).losePower();
          trap.open();

          Request call = stage.client.call("tape", "t", new Tape.Append(4, false, Flaw.NONE, ""));
          assertThat(stage.cluster.ask(stage.cluster.node(1), call).status()).isEqualTo(200);
          stage.cluster.node(0).start();
          stage.finish();
        });
  }

  /** The leader stays, or leaves. The victim is any of the four, at each moment of the change. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aMoveHealsUnaidedWheneverOneNodeDies(int victim) {
    for (int moment = 0; moment < 60; moment++) {
      List<Integer> place = moment % 2 == 0 ? List.of(0, 1, 3) : List.of(3, 1, 2);
      long delayMicros = moment / 2 * 700L;
      Stage.play(
          LAYOUT,
          moment,
          stage -> {
            stage.append("t", 1, 3);
            Node node = stage.cluster.node(victim);
            strikeDuringMove(stage, place, delayMicros, node::losePower);
            long died = stage.time.micros();

            Request call = stage.client.call("tape", "t", new Tape.Append(4, false, Flaw.NONE, ""));
            Node gateway = stage.cluster.node(victim == 1 ? 2 : 1);
            assertThat(stage.cluster.ask(gateway, call).status()).isEqualTo(200);
            assertThat(stage.time.micros() - died).isLessThan(2_000_000);

            node.start();
            assertThat(stage.marks("t")).isEqualTo(Stage.upTo(4));
            stage.finish();
          });
    }
  }

  /** One of the four dies for good, and one or all of the others restart, at each moment. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anOperatorsWordEndsAMoveThatWaitsForALostNode(int victim) {
    List<Integer> stalledGenerations = new ArrayList<>();
    for (int moment = 0; moment < 120; moment++) {
      List<Integer> place = moment % 2 == 0 ? List.of(0, 1, 3) : List.of(3, 1, 2);
      int restarts = (victim + moment / 2 % 4) % 4;
      long delayMicros = moment / 8 * 1500L;
      Stage.play(
          LAYOUT,
          moment,
          stage -> {
            stage.append("t", 1, 3);
            Node lost = stage.cluster.node(victim);
            List<Node> restarting =
                restarts == victim ? stage.others(lost) : List.of(stage.cluster.node(restarts));
            strikeDuringMove(
                stage,
                place,
                delayMicros,
                () -> {
                  lost.losePower();
                  restarting.forEach(Node::losePower);
                });
            restarting.forEach(Node::start);
            Node gateway = stage.cluster.node(4);
            Request call = stage.client.call("tape", "t", new Tape.Append(4, false, Flaw.NONE, ""));
            stage.time.runFor(3000);
            if (stage.cluster.ask(gateway, call).status() != 200) {
              stalledGenerations.add(shard(stage).generation());
            }

            stage.cluster.assumeLost(lost, stage.others(lost));

            stage.time.runFor(3000);
            assertThat(stage.cluster.ask(gateway, call).status())
                .as(stage.cluster.describe())
                .isEqualTo(200);
            assertThat(stage.marks("t")).isEqualTo(Stage.upTo(4));
            lost.start(); // The operator was wrong, which must do no harm.
            stage.append("t", 5, 5);
            stage.finish();
            assertThat(stage.marks("t")).isEqualTo(Stage.upTo(5));
          });
    }
    assertThat(stalledGenerations).as("the groups that waited").contains(1);
  }

  /**
   * Orders a move, and returns once {@code fault} has struck, so long after its last batch left.
   */
  private static void strikeDuringMove(
      Stage stage, List<Integer> place, long delayMicros, Runnable fault) {
    awaitNoBatches(stage);
    AtomicBoolean struck = new AtomicBoolean();
    stage.network.watch(
        frame -> {
          if (carriesBatch(frame) && frame.to() == 1) {
            stage.network.watch(later -> {});
            stage.time.afterMicros(
                delayMicros,
                () -> {
                  fault.run();
                  struck.set(true);
                });
          }
        });
    order(stage, place);
    stage.await(struck::get);
  }

  @Test
  void aReplicaOfTheOldGroupDoesNotCountForTheNext() {
    play(
        stage -> {
          // Node 1 stays, but never hears of the next group, in which node 3 is never heard.
          Set<Frames.Kind> telling =
              Set.of(Frames.Kind.MAP_UPDATE, Frames.Kind.HEARTBEAT_REPLY, Frames.Kind.MOVE_STATUS);
          Network.Trap news =
              stage.network.trap(
                  frame ->
                      (frame.to() == 1 && telling.contains(frame.kind()))
                          || (frame.from() == 3 && shard(stage).generation() == 1));
          order(stage, List.of(0, 1, 3));
          stage.await(() -> shard(stage).generation() == 1);
          stage.time.runFor(3000);

          assertThat(stage.cluster.status(stage.cluster.node(0)).getFirst().activity())
              .startsWith("waiting for an election");
          Request call = stage.client.call("tape", "t", new Tape.Append(1, false, Flaw.NONE, ""));
          assertThat(stage.cluster.ask(stage.cluster.node(0), call).status()).isIn(429, 503);

          news.open();
          stage.append("t", 2, 2);
          assertThat(stage.marks("t")).containsExactly(2);
        });
  }

  @Test
  void electionsInTheOldGroupDoNotOutrankTheNewOnesWrites() {
    play(
        stage -> {
          Runnable mend = foundWithoutNode1(stage);
          for (int election = 0; election < 3; election++) {
            stage.time.runFor(1500);
            Runnable rejoin = stage.network.isolate(List.of(2));
            stage.time.runFor(1500);
            rejoin.run();
          }
          stage.cluster.node(0).losePower();
          stage.cluster.node(0).start();
          mend.run();

          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(6));
          stage.finish();
        });
  }

  @Test
  void aFounderWithAnOldDiskDoesNotFoundTheGroupAgain() {
    play(
        stage -> {
          Node founder = stage.cluster.node(0);
          SimStorage.Image before = founder.disk().copy();
          Runnable mend = foundWithoutNode1(stage);
          founder.losePower();
          founder.disk().restore(before);
          Runnable mendNewcomer = stage.network.isolate(List.of(3));
          Runnable mendBystander = stage.network.isolate(List.of(4));
          mend.run();
          founder.start();
          stage.time.runFor(5000);

          // The old group has made the same move again, but only node 3 has the later marks.
          assertThat(founder.host().clusterMap().topology().shardOf(0).generation()).isOne();
          Request read = Request.read("tape", "t");
          assertThat(stage.cluster.ask(founder, read).status()).isIn(429, 503);

          mendNewcomer.run();
          mendBystander.run();
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(6));
          stage.finish();
        });
  }

  @Test
  void aGroupWithNoFounderStillStartsAboveTheOldOnesTerms() {
    List<Integer> terms = new ArrayList<>();
    for (int moment = 0; moment < 20; moment++) {
      long delayMicros = moment * 700L;
      Stage.play(
          LAYOUT,
          moment,
          stage -> {
            stage.append("t", 1, 3);
            List<Node> all = stage.cluster.nodes();
            strikeDuringMove(
                stage, List.of(0, 1, 3), delayMicros, () -> all.forEach(Node::losePower));
            all.forEach(Node::start);
            stage.append("t", 4, 4);
            if (shard(stage).generation() == 1) {
              terms.add(stage.cluster.status(stage.leader(0)).getFirst().term());
            }
          });
    }
    assertThat(terms).isNotEmpty().allMatch(term -> term > 10_000);
  }

  @Test
  void aFounderThatLosesItsMapKeepsTheNewTermsFromTheOldGroup() {
    play(
        stage -> {
          Node founder = stage.cluster.node(0);
          Node leaver = stage.cluster.node(2);
          Runnable mend = foundWithoutNode1(stage);
          founder.losePower();
          founder.disk().putMap(new byte[] {1, 2, 3});
          Runnable mendOthers = stage.network.isolate(List.of(3, 4));
          Network.Trap news =
              stage.network.trap(
                  frame -> frame.from() == 0 && frame.kind() != Frames.Kind.REPLICATION);
          leaver.losePower();
          leaver.start();
          Network.Trap asked = stage.network.trap(frame -> frame.from() == 2 && frame.to() == 0);
          Network.Trap apart = stage.network.trap(frame -> frame.from() == 1 && frame.to() == 2);
          stage.time.runFor(300);
          mend.run();
          founder.start();
          asked.caught().forEach(stage.network::deliver);
          stage.time.runFor(50);
          apart.open();
          stage.time.runFor(3000);

          assertThat(stage.cluster.status(leaver)).allMatch(replica -> replica.term() < 10_000);

          asked.open();
          news.open();
          mendOthers.run();
          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(6));
        });
  }

  /** Moves the shard while nodes 1 and 2 hear nothing, and writes. Gives the way to mend that. */
  private static Runnable foundWithoutNode1(Stage stage) {
    stage.append("t", 1, 3);
    Network.Trap answers =
        stage.network.trap(frame -> frame.kind() == Frames.Kind.MOVE_STATUS && frame.to() != 0);
    Network.Trap lastBatch = keepLastBatchFrom(stage, 1);
    order(stage, List.of(0, 1, 3));
    stage.await(() -> !lastBatch.caught().isEmpty());
    stage.time.runFor(100); // Node 2 must commit it, and may be the follower that is sent it late.
    Runnable mend = stage.network.isolate(List.of(1, 2));
    lastBatch.open();
    answers.open();
    for (int mark = 4; mark <= 6; mark++) {
      Request call = stage.client.call("tape", "t", new Tape.Append(mark, false, Flaw.NONE, ""));
      assertThat(stage.cluster.ask(stage.cluster.node(0), call).status()).isEqualTo(200);
    }
    return mend;
  }

  /** Lets the newcomer be taught, and then keeps batches from these nodes. */
  private static Network.Trap keepLastBatchFrom(Stage stage, Integer... nodes) {
    awaitNoBatches(stage);
    AtomicBoolean begun = new AtomicBoolean();
    return stage.network.trap(
        frame -> {
          begun.compareAndSet(false, carriesBatch(frame) && frame.to() == 1);
          return begun.get() && carriesBatch(frame) && List.of(nodes).contains(frame.to());
        });
  }

  /** An earlier write, or one of the directory's, must not be taken for the move's last batch. */
  private static void awaitNoBatches(Stage stage) {
    AtomicBoolean seen = new AtomicBoolean(true);
    stage.network.watch(frame -> seen.compareAndSet(false, carriesBatch(frame)));
    while (seen.getAndSet(false)) {
      stage.time.runFor(300);
    }
    stage.network.watch(frame -> {});
  }

  private static boolean carriesBatch(Network.Frame frame) {
    return frame.kind() == Frames.Kind.REPLICATION && frame.bytes().length > BATCH_FRAME_BYTES;
  }

  private static void order(Stage stage, List<Integer> nodes) {
    stage.leader(0).host().carryOut(new Order(0, shard(stage).epoch(), nodes));
  }

  private static ShardSpec shard(Stage stage) {
    return stage.cluster.topology().shardOf(0);
  }

  private static void play(Consumer<Stage> script) {
    Stage.play(LAYOUT, script);
  }
}
