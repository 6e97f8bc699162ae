package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.routing.Frames;
import dev.skald.core.routing.Request;
import dev.skald.core.routing.Response;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.lab.Trip;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
          Request read = Request.of(Request.Op.READ, "tape", stage.keyOn(10, "tape"));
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
            reads.add(Request.of(Request.Op.READ, "tape", stage.keyOn(shard, "tape")));
          }
          List<Integer> written = new ArrayList<>();
          Set<Integer> direct = new HashSet<>();
          stage.network.watch(
              frame -> {
                if (frame.from() == 5 && frame.to() != 5 && frame.kind().relayed()) {
                  direct.add(frame.to());
                } else if (frame.from() == 5
                    && frame.to() != 5
                    && frame.kind() == Frames.Kind.BUNDLE) {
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

  /** A trip that begins on shard 0 and visits another. It has three seconds. */
  private static void assertTripCompletes(Stage stage, int far) {
    String id = stage.keyOn(0, Trip.DIRECT.name());
    String account = stage.keyOn(far, "account");
    stage.startTrip(id, account);
    assertThat(stage.awaitEnd(Trip.DIRECT, id)).isEqualTo("completed");
    assertThat(stage.effects(account)).containsExactly("first", "last", "seal");
  }
}
