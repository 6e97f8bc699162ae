package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.directory.Order;
import dev.skald.core.port.Settings;
import dev.skald.core.routing.Frames;
import dev.skald.core.routing.Request;
import dev.skald.core.routing.ShardSpec;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One shard, founded on nodes 0, 1 and 2 of five, and moved by hand. */
class MovingTest {
  /** No heartbeat is this long, and every append with a batch is. */
  private static final int BATCH_FRAME_BYTES = 70;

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
          stage.network.trap(frame -> frame.kind() == Frames.Kind.BULLETIN);
          order(stage, List.of(0, 1, 3));
          stage.await(() -> shard(stage).generation() == 1);
          stage.time.runFor(1000);
          // Node 4 has heard of no move. It asks a member that neither leads nor has left.
          Network.Trap gossip = stage.network.trap(frame -> frame.to() == 4);
          order(stage, List.of(3, 0, 1));
          stage.await(() -> stage.leader(0).index() == 3);
          stage.cluster.node(2).losePower();
          stage.network.trap(frame -> frame.from() == 4 && frame.kind() == Frames.Kind.HELLO);
          gossip.open();
          assertThat(stage.cluster.node(4).host().atlas().topology().shardOf(0).epoch()).isZero();
          long start = stage.time.micros();

          Request call = stage.client.call("tape", "t", new Tape.Append(1, false, Flaw.NONE, ""));

          assertThat(stage.cluster.ask(stage.cluster.node(4), call).status()).isEqualTo(200);
          assertThat(stage.time.micros() - start).isLessThan(250_000);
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
  void theNextGroupWaitsUntilBothThatStayHoldTheLog() {
    play(
        stage -> {
          Network.Trap trap = keepBatchesFromNode1(stage);
          order(stage, List.of(0, 1, 3));
          stage.await(() -> !trap.caught().isEmpty());
          stage.time.runFor(2000);
          assertThat(shard(stage).generation()).isZero();

          // The next leader finds the last batch in its log, and finishes the move.
          stage.cluster.node(0).losePower();
          trap.open();
          stage.time.runFor(2000);
          stage.cluster.node(0).start();
          stage.await(() -> shard(stage).generation() == 1);
          stage.append("t", 1, 3);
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
                      frame.kind() == Frames.Kind.NEWS || frame.kind() == Frames.Kind.BULLETIN);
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
  void aReplicaOfTheOldGroupDoesNotCountForTheNext() {
    play(
        stage -> {
          // Node 1 stays, but never hears of the next group.
          Network.Trap news =
              stage.network.trap(
                  frame ->
                      frame.to() == 1
                          && (frame.kind() == Frames.Kind.NEWS
                              || frame.kind() == Frames.Kind.BULLETIN));
          order(stage, List.of(0, 1, 3));
          stage.await(() -> shard(stage).generation() == 1);
          stage.time.runFor(3000);

          assertThat(stage.cluster.status(stage.cluster.node(0)).getFirst().activity())
              .isEqualTo("waiting to hear from [n2]");
          Request call = stage.client.call("tape", "t", new Tape.Append(1, false, Flaw.NONE, ""));
          assertThat(stage.cluster.ask(stage.cluster.node(0), call).status()).isEqualTo(503);

          news.open();
          stage.append("t", 2, 2);
          assertThat(stage.marks("t")).containsExactly(2);
        });
  }

  @Test
  void anOperatorFreesAMoveWhoseMemberDiedAtTheWorstMoment() {
    play(
        stage -> {
          stage.append("t", 1, 3);
          Network.Trap trap = keepBatchesFromNode1(stage);
          order(stage, List.of(0, 1, 3));
          stage.await(() -> !trap.caught().isEmpty());
          stage.cluster.node(1).losePower();
          stage.time.runFor(2000);

          stage.cluster.nodes().stream().filter(Node::up).forEach(n -> n.host().assumeLost(1));

          assertThat(stage.marks("t")).isEqualTo(Stage.upTo(3));
          assertThat(shard(stage).nodes()).containsExactly(0, 1, 3);
        });
  }

  private static Network.Trap keepBatchesFromNode1(Stage stage) {
    return stage.network.trap(
        frame ->
            frame.to() == 1
                && frame.kind() == Frames.Kind.REPLICATION
                && frame.bytes().length > BATCH_FRAME_BYTES);
  }

  private static void order(Stage stage, List<Integer> nodes) {
    stage.leader(0).host().carryOut(new Order(0, shard(stage).epoch(), nodes));
  }

  private static ShardSpec shard(Stage stage) {
    return stage.cluster.topology().shardOf(0);
  }

  private static void play(Consumer<Stage> script) {
    Stage.play(new Layout(5, 1, 1, new Settings(Stage.RETENTION, 4 << 10, 8)), script);
  }
}
