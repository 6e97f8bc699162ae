package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.directory.Overview;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.simulation.lab.Trip;
import dev.skald.simulation.load.Provider.Mood;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that fail and nodes that fall silent. Shard i is led by node i, and is on the next two. */
class RelayTest {
  private static Layout layout(int nodes) {
    return new Layout(nodes, 2, nodes, new Settings(Stage.RETENTION, 4 << 10, 8));
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 0, 2", "3, 2, 2, 0", "9, 5, 0, 5", "16, 10, 0, 10", "16, 10, 10, 0"})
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

  @ParameterizedTest
  @ValueSource(ints = {14, 25})
  void aLeaderThatHearsOnlyOneFollowerCanBeReachedByAllAndCanReachAll(int nodes) {
    Stage.play(
        layout(nodes),
        stage -> {
          int follower = stage.cluster.topology().shards().get(10).nodes().getLast();
          List<Integer> others =
              IntStream.range(0, nodes).filter(n -> n != 10 && n != follower).boxed().toList();
          stage.network.cut(List.of(10), others);
          stage.network.cut(others, List.of(10));
          stage.time.runFor(3000);
          for (int node = 0; node < nodes; node++) {
            assertThat(millisToRead(stage, node, 10)).as("through %d", node).isLessThan(1000);
            assertThat(millisToRead(stage, 10, node)).as("of %d", node).isLessThan(1500);
          }
          assertTripCompletes(stage, 10);
          assertAllReport(stage);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 15})
  void aNodeThatIsCutFromItsOwnTrioReachesItThroughAnother(int nodes) {
    Stage.play(
        layout(nodes),
        stage -> {
          List<Integer> trio = stage.cluster.topology().shards().getFirst().nodes();
          List<Integer> others = trio.stream().filter(node -> node != 0).toList();
          assertThat(stage.cluster.topology().shardsOn(0))
              .allMatch(shard -> trio.containsAll(shard.nodes()));
          stage.network.cut(List.of(0), others);
          stage.network.cut(others, List.of(0));
          stage.time.runFor(3000);
          for (int shard = 0; shard < nodes; shard++) {
            assertThat(millisToRead(stage, 0, shard)).as("of %d", shard).isLessThan(1500);
          }
          assertAllReport(stage);
        });
  }

  @Test
  void aRequestIsSentAgainSoonAfterItsLinkIsCutAndAgainAfterItsRelayIsLost() {
    Stage.play(
        layout(16),
        stage -> {
          Set<Integer> relays = new HashSet<>();
          stage.network.cut(List.of(0), List.of(10));
          assertThat(millisToRead(stage, 0, 10)).isBetween(300L, 600L);
          stage.network.watch(
              frame -> {
                if (frame.from() == 0 && frame.to() != 0 && frame.kind() == Frames.Kind.RELAY) {
                  relays.add(frame.to());
                }
              });
          assertThat(millisToRead(stage, 0, 10)).isLessThan(100);
          assertThat(relays).hasSize(1);
          stage.cluster.node(relays.iterator().next()).losePower();
          assertThat(millisToRead(stage, 0, 10)).isLessThan(1000);
        });
  }

  @Test
  void aLinkThatHealsIsUsedAgain() {
    Stage.play(
        layout(16),
        stage -> {
          Runnable heal = stage.network.cut(List.of(0), List.of(10));
          millisToRead(stage, 0, 10);
          heal.run();
          stage.time.runFor(400);
          Set<Frames.Kind> kinds = new HashSet<>();
          stage.network.watch(frame -> kinds.add(frame.kind()));
          millisToRead(stage, 0, 10);
          assertThat(kinds).doesNotContain(Frames.Kind.RELAY);
        });
  }

  /** No connection breaks, and the client's node has no replica that could tell it. */
  @Test
  void aWaitAtALeaderThatDiesSilentlyMovesOnAsSoonAsAnotherIsElected() {
    Stage.play(
        layout(16),
        stage -> {
          stage.provider.setMoods(() -> Mood.FAIL_BEFORE);
          byte[] cart =
              Json.write(stage.cart(stage.keyOn(4, "stock"), stage.keyOn(4, "wallet"), 100));
          Request start = Request.start("checkout", stage.keyOn(10, "checkout"), cart, 30_000);
          Node gateway = stage.cluster.node(4);
          gateway.submit(List.of(start), answers -> {});
          stage.time.runFor(100);
          List<Long> asked = new ArrayList<>();
          int shard = stage.id(10);
          stage.cluster.node(10).losePower();
          stage.time.runUntil(() -> stage.cluster.node(11).host().leaderOf(shard) != 10, 3000);
          int successor = stage.cluster.node(11).host().leaderOf(shard);
          stage.network.watch(
              frame -> {
                if (frame.kind() == Frames.Kind.REQUEST && frame.to() == successor) {
                  asked.add(stage.time.micros());
                }
              });
          stage.time.runFor(300);
          assertThat(gateway.host().leaderOf(shard)).isEqualTo(successor);
          assertThat(asked).isNotEmpty();
        });
  }

  @Test
  void requestsThatWaitForAnElectionAreNotSentAgainAndAgain() {
    Stage.play(
        layout(16),
        stage -> {
          List<Frames.Kind> sent = new ArrayList<>();
          List<Response> answers = new ArrayList<>();
          stage.network.watch(frame -> sent.add(frame.kind()));
          stage.cluster.node(10).losePower();
          for (int i = 0; i < 1000; i++) {
            Request read = Request.read("tape", stage.keyOn(10, "tape"));
            stage.cluster.node(4).submit(List.of(read), answers::addAll);
          }
          stage.await(() -> answers.size() == 1000);
          assertThat(answers).allMatch(answer -> answer.status() == 200);
          // Each goes once to the dead leader and once to the next.
          assertThat(sent).filteredOn(Frames.Kind.REQUEST::equals).hasSizeBetween(2000, 2200);
        });
  }

  @Test
  void aBriefPauseMakesNoRequestRunTwice() {
    Stage.play(
        layout(16),
        stage -> {
          Node leader = stage.cluster.node(10);
          List<Frames.Kind> sent = new ArrayList<>();
          stage.network.watch(frame -> sent.add(frame.kind()));
          leader.pause();
          stage.time.afterMillis(400, leader::resume);
          millisToRead(stage, 0, 10);
          assertThat(sent).contains(Frames.Kind.RELAY).containsOnlyOnce(Frames.Kind.REQUEST);
        });
  }

  @Test
  void aQuietNodeHoldsNoFrameBack() {
    Stage.play(
        layout(16),
        stage -> {
          List<Request> reads = new ArrayList<>();
          for (int shard = 0; shard < 16; shard++) {
            reads.add(Request.read("tape", stage.keyOn(shard, "tape")));
          }
          List<Long> sentAt = new ArrayList<>();
          stage.network.watch(
              frame -> {
                if (frame.kind() == Frames.Kind.REQUEST) {
                  sentAt.add(stage.time.micros());
                }
              });
          List<Response> answers = new ArrayList<>();
          stage.cluster.node(5).submit(reads, answers::addAll);
          stage.await(() -> !answers.isEmpty());
          assertThat(answers).allMatch(answer -> answer.status() == 200);
          assertThat(sentAt).hasSize(16);
          // A simulated loop takes up to 400 µs to wake for another's frames.
          assertThat(sentAt.getLast() - sentAt.getFirst()).isLessThan(500);
        });
  }

  @Test
  void reportsGoAroundACutLink() {
    Stage.play(
        layout(16),
        stage -> {
          stage.network.cut(List.of(8), List.of(0));
          stage.time.runFor(5000);
          assertAllReport(stage);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 12, 25})
  void anIdleClusterSendsNoProbes(int nodes) {
    Stage.play(
        layout(nodes),
        stage -> {
          stage.time.runFor(2000);
          Set<Frames.Kind> kinds = new HashSet<>();
          stage.network.watch(frame -> kinds.add(frame.kind()));
          stage.time.runFor(2000);
          assertThat(kinds)
              .containsExactlyInAnyOrder(
                  Frames.Kind.REPLICATION, Frames.Kind.HEARTBEAT, Frames.Kind.HEARTBEAT_REPLY);
        });
  }

  @Test
  void peersThatAnswerInTimeAreNotPinged() {
    Stage.play(
        layout(16),
        stage -> {
          stage.time.runFor(2000);
          Set<Frames.Kind> kinds = new HashSet<>();
          stage.network.watch(frame -> kinds.add(frame.kind()));
          for (int shard = 0; shard < 16; shard++) {
            stage.network.setRoundTripMicros(40_000);
            millisToRead(stage, 0, shard);
          }
          stage.time.runFor(500);
          assertThat(kinds).doesNotContain(Frames.Kind.RELAY, Frames.Kind.PROBE);
        });
  }

  @Test
  void aNodeThatRestartsWithACutLinkServesAndBecomesHealthy() {
    Stage.play(
        layout(3),
        stage -> {
          var restarted = stage.cluster.node(0);
          stage.network.cut(List.of(0), List.of(2));
          stage.time.runFor(3000);
          restarted.crash();
          stage.time.runFor(3000);
          restarted.start();
          stage.time.runFor(15_000);

          assertTripCompletes(stage, 2);
          assertThat(restarted.saysHealthy()).isTrue();
        });
  }

  private static long millisToRead(Stage stage, int node, int shard) {
    long began = stage.time.micros();
    Request read = Request.read("tape", stage.keyOn(shard, "tape"));
    assertThat(stage.cluster.ask(stage.cluster.node(node), read).status()).isEqualTo(200);
    return (stage.time.micros() - began) / 1000;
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
