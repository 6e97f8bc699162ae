package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.directory.Overview;
import dev.skald.core.port.Settings;
import dev.skald.core.routing.Frames;
import dev.skald.core.routing.Request;
import dev.skald.core.routing.Response;
import dev.skald.core.wire.Input;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.lab.Trip;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Frames that go through a third node. Shard i is led by node i. Sixteen nodes make four rows, in
 * which 0 and 10 meet at 2, or else at 8.
 */
class RelayTest {
  private static Layout layout(int nodes) {
    return new Layout(nodes, 2, nodes, new Settings(Stage.RETENTION, 4 << 10, 8));
  }

  @ParameterizedTest
  @CsvSource({
    "3, 2, 0, 2",
    "3, 2, 2, 0",
    "9, 5, 0, 5",
    "16, 10, 0, 2",
    "16, 10, 2, 10",
    "16, 10, 10, 2"
  })
  void aSagaGoesAroundACutLink(int nodes, int far, int from, int to) {
    Stage.play(
        layout(nodes),
        stage -> {
          stage.network.cut(List.of(from), List.of(to));
          // A node that loses its leader may take the shard over, and must have done so by now.
          stage.time.runFor(3000);
          assertTripCompletes(stage, far);
        });
  }

  @Test
  void aSagaGoesAroundBothOfItsRelays() {
    Stage.play(
        layout(16),
        stage -> {
          stage.cluster.node(2).losePower();
          stage.cluster.node(8).losePower();
          assertTripCompletes(stage, 10);
        });
  }

  @Test
  void aWaitingRequestIsSentAgainSoonAfterItsRelayIsLost() {
    Stage.play(
        layout(16),
        stage -> {
          stage.cluster.node(2).losePower();
          long began = stage.time.micros();
          Request read = Request.read("tape", stage.keyOn(10, "tape"));
          assertThat(stage.cluster.ask(stage.cluster.node(0), read).status()).isEqualTo(200);
          // Each end has to find out, and that still beats the 1.2 s that a gateway would wait.
          assertThat(stage.time.micros() - began).isBetween(300_000L, 1_000_000L);
        });
  }

  @Test
  void aRelayThatStopsInGoodOrderLosesNoCall() {
    Stage.play(
        layout(16),
        stage -> {
          String tape = stage.keyOn(10, "tape");
          Node relay = stage.cluster.node(2);
          relay.host().retire();
          stage.time.runFor(50);
          relay.crash();
          Request once = Client.call("tape", tape, new Tape.Append(1, false, Flaw.NONE, ""), "");
          assertThat(once.repeatable()).isFalse();
          assertThat(stage.cluster.ask(stage.cluster.node(0), once).status()).isEqualTo(200);
        });
  }

  @Test
  void requestsForEveryShardLeaveInOneFrameForEachNeighbour() {
    Stage.play(
        layout(16),
        stage -> {
          List<Request> reads = new ArrayList<>();
          for (int shard = 0; shard < 16; shard++) {
            reads.add(Request.read("tape", stage.keyOn(shard, "tape")));
          }
          List<Integer> written = new ArrayList<>();
          Set<Integer> direct = new HashSet<>();
          stage.network.watch(
              frame -> {
                if (frame.from() == 5 && frame.to() != 5 && frame.kind().relayed()) {
                  direct.add(frame.to());
                } else if (frame.from() == 5 && frame.to() != 5 && bundlesARequest(frame)) {
                  written.add(frame.to());
                }
              });
          List<Response> answers = new ArrayList<>();
          stage.cluster.node(5).submit(reads, answers::addAll);
          stage.await(() -> !answers.isEmpty());
          assertThat(answers).allMatch(answer -> answer.status() == 200);
          assertThat(written).containsExactlyInAnyOrder(1, 4, 6, 7, 9, 13);
          assertThat(direct).isEmpty();
        });
  }

  @Test
  void inAGridTheDirectoryHearsAllThroughItsNeighbours() {
    Stage.play(
        layout(16),
        stage -> {
          Set<Integer> linked = new HashSet<>();
          stage.network.watch(
              frame -> {
                if ((frame.from() == 0) != (frame.to() == 0)
                    && frame.kind() != Frames.Kind.REPLICATION) {
                  linked.add(frame.from() + frame.to());
                }
              });
          stage.time.runFor(5000);
          assertThat(linked).containsExactlyInAnyOrder(1, 2, 3, 4, 8, 12);
          assertAllReport(stage);
        });
  }

  @Test
  void inAGridReportsGoAroundACutLink() {
    Stage.play(
        layout(16),
        stage -> {
          // Node 8 relays for others too.
          stage.network.cut(List.of(8), List.of(0));
          stage.time.runFor(5000);
          assertAllReport(stage);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12})
  void inASingleRowReportsNeedNoBundlesOrPings(int nodes) {
    Stage.play(
        layout(nodes),
        stage -> {
          stage.time.runFor(2000);
          Set<Frames.Kind> kinds = new HashSet<>();
          stage.network.watch(frame -> kinds.add(frame.kind()));
          stage.time.runFor(2000);
          assertThat(kinds)
              .containsExactlyInAnyOrder(
                  Frames.Kind.REPLICATION, Frames.Kind.HELLO, Frames.Kind.BULLETIN);
        });
  }

  /** Other bundles carry the reports to the directory, which come at any moment. */
  private static boolean bundlesARequest(Network.Frame frame) {
    if (frame.kind() != Frames.Kind.BUNDLE) {
      return false;
    }
    for (Input in = new Input(frame.bytes(), 6, frame.bytes().length); in.remaining() > 0; ) {
      in.skip(3); // The origin, the destination and the count of relays.
      if (Frames.kind(new Input(in.bytes())) == Frames.Kind.REQUEST) {
        return true;
      }
    }
    return false;
  }

  private static void assertAllReport(Stage stage) {
    assertThat(new Reshaper(stage.cluster).look().orElseThrow().nodes())
        .allMatch(Overview.Node::alive);
  }

  /** A trip that begins on shard 0 and visits another. It has three seconds. */
  private static void assertTripCompletes(Stage stage, int far) {
    String id = stage.keyOn(0, Trip.DIRECT.name());
    String account = stage.keyOn(far, "account");
    stage.startTrip(id, account);
    assertThat(stage.awaitEnd(Trip.DIRECT, id)).isEqualTo("completed");
    assertThat(stage.effects(account)).containsExactly("first", "last", "seal");
  }
}
