package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.storage.SimStorage;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that calls on one which has never heard of it may be of another history. */
class StrangersTest {
  @ParameterizedTest
  @CsvSource({"1,false", "3,false", "1,true", "3,true"})
  void nodesThatWereAddedAfterACopyDoNotOverwriteItOnceItIsPutBack(
      int added, boolean withItsConfiguration) {
    play(
        (stage, operator) -> {
          List<Node> founders = List.copyOf(stage.cluster.nodes());
          founders.forEach(Node::crash);
          List<SimStorage.Image> copy = founders.stream().map(node -> node.disk().copy()).toList();
          founders.forEach(Node::start);
          grow(stage, operator, added);
          stage.cluster.nodes().forEach(Node::crash);
          founders.forEach(node -> node.disk().restore(copy.get(node.index())));
          if (withItsConfiguration) {
            stage.cluster.setKnownNodes(3);
          }
          founders.forEach(Node::start);
          stage.await(() -> founders.stream().allMatch(Node::saysWhole));
          var shards = founders.getFirst().host().clusterMap().topology();

          stage.cluster.nodes().forEach(Node::start);
          stage.time.runFor(60_000);
          founders.stream().limit(2).forEach(Node::crash);
          stage.time.runFor(60_000);
          stage.cluster.nodes().forEach(Node::crash);
          stage.cluster.nodes().forEach(Node::start);
          stage.time.runFor(60_000);

          for (Node founder : founders) {
            assertThat(founder.host().clusterMap().topology()).isEqualTo(shards);
            assertThat(founder.host().clusterMap().nodes()).hasSize(3);
            assertThat(founder.saysHealthy()).isTrue();
          }
          stage.cluster.nodes().stream().skip(3).forEach(Node::crash);
        });
  }

  @Test
  void aDirectoryThatIsPutBackBesideALaterNodeRefusesToPlan() {
    play(
        (stage, operator) -> {
          int leader = stage.leader(0).index();
          ShardSpec last = stage.cluster.topology().shards().getLast();
          List<SimStorage.Image> disks =
              stage.cluster.nodes().stream().map(node -> node.disk().copy()).toList();

          stage
              .leader(0)
              .host()
              .clusterMap()
              .learn(last.movedTo(List.of(3, leader, (leader + 1) % 3)));
          stage.time.runFor(30_000);

          Response listed =
              stage.cluster.ask(stage.leader(0), Request.cluster("list", "", new byte[0]));
          assertThat(listed.body()).asString().contains("lost its record of a node");
          stage.cluster.nodes().forEach(Node::crash);
          stage.cluster.nodes().forEach(node -> node.disk().restore(disks.get(node.index())));
          stage.cluster.nodes().forEach(Node::start);
        });
  }

  @Test
  void norIfTheCopysDirectoryIsDownForLong() {
    assertTheCopyKeepsItsWrites(
        (stage, added) -> {
          List<Node> down = List.of(stage.cluster.node(0), stage.cluster.node(1));
          down.forEach(Node::crash);
          added.forEach(Node::start);
          stage.time.runFor(60_000);
          down.forEach(Node::start);
        });
  }

  /** The {@code slip} starts nodes that were added after the copy, which has since taken writes. */
  private static void assertTheCopyKeepsItsWrites(BiConsumer<Stage, List<Node>> slip) {
    play(
        (stage, operator) -> {
          List<String> tapes = IntStream.range(0, 4).mapToObj(i -> stage.keyOn(i, "tape")).toList();
          List<Node> founders = List.copyOf(stage.cluster.nodes());
          founders.forEach(Node::crash);
          List<SimStorage.Image> copy = founders.stream().map(node -> node.disk().copy()).toList();
          founders.forEach(Node::start);
          grow(stage, operator, 3);
          tapes.forEach(tape -> stage.append(tape, 11, 20));
          stage.cluster.nodes().forEach(Node::crash);
          founders.forEach(node -> node.disk().restore(copy.get(node.index())));
          stage.cluster.setKnownNodes(3);
          founders.forEach(Node::start);
          stage.await(() -> founders.stream().allMatch(Node::saysWhole));
          tapes.forEach(tape -> stage.append(tape, 1, 2));
          List<Node> added = List.copyOf(stage.cluster.nodes().subList(3, 6));

          slip.accept(stage, added);
          stage.time.runFor(60_000);

          for (String tape : tapes) {
            Response read = stage.cluster.ask(founders.getLast(), Request.read("tape", tape));
            assertThat(read.status()).isEqualTo(200);
            assertThat(Client.stateOf(read, Tape.class).marks()).containsExactly(1, 2);
          }
        });
  }

  @Test
  void aNodeThatWasDownWhileAnotherWasAddedHearsOfItAtOnce() {
    play(
        (stage, operator) -> {
          Node absent = stage.cluster.node(0);
          absent.crash();
          grow(stage, operator, 1);

          absent.start();

          assertThat(stage.time.runUntil(stage.cluster::healthy, 5000)).isTrue();
          assertThat(absent.host().clusterMap().nodes()).hasSize(4);
        });
  }

  @Test
  void aNodeThatWasDownWhileAllThatItKnewWereReplacedRejoins() {
    play(
        (stage, operator) -> {
          Node absent = replaceAllThatItKnows(stage, operator);

          absent.start();

          assertThat(stage.time.runUntil(absent::healthy, 10_000)).isTrue();
          assertThat(absent.host().clusterMap().nodes()).hasSize(6);
        });
  }

  @Test
  void anOldDiskAtOnceRejoinsItsOnlyLivePeerThoughThatWasAddedSince() {
    play(
        (stage, operator) -> {
          Node old = stage.cluster.node(2);
          old.crash();
          SimStorage.Image earlier = old.disk().copy();
          old.start();
          grow(stage, operator, 1);
          operator.tell("remove", stage.cluster.node(0));
          stage.time.runFor(60_000);
          assertThat(stage.cluster.node(0).removed()).isTrue();
          stage.cluster.node(0).crash();
          stage.cluster.node(1).crash();
          stage.time.runFor(6000);
          old.crash();
          old.disk().restore(earlier);

          old.start();
          stage.time.runFor(1000);
          // A real connection begins with this greeting. The simulated network has no connections.
          byte[] greeting = stage.cluster.node(3).host().greeting();
          old.host().worker(0).receive(3, greeting);

          assertThat(stage.time.runUntil(old::saysHealthy, 10_000)).isTrue();
          assertThat(old.host().clusterMap().nodes()).hasSize(4);
          stage.cluster.node(1).start();
        });
  }

  @Test
  void aNodeWhoseMapAndConfigurationAreBothOutdatedWaitsUntilTheConfigurationIsNot() {
    play(
        (stage, operator) -> {
          Node absent = replaceAllThatItKnows(stage, operator);
          stage.cluster.setKnownNodes(3);

          absent.start();
          boolean healthy = stage.time.runUntil(absent::saysHealthy, 90_000);
          OpenBug.expect(
              "A node hears only peers that its disk or its configuration names",
              () -> assertThat(healthy).isTrue(),
              () -> assertThat(stage.trace).anyMatch(line -> line.contains("set knownNodes = ")));

          absent.crash();
          stage.cluster.setKnownNodes(6);
          absent.start();
          assertThat(stage.time.runUntil(absent::healthy, 10_000)).isTrue();
        });
  }

  @Test
  void anEmptyDiskNeedsNoSuchConfiguration() {
    play(
        (stage, operator) -> {
          Node absent = replaceAllThatItKnows(stage, operator);
          stage.cluster.setKnownNodes(3);
          absent.disk().wipe();

          absent.start();

          assertThat(stage.time.runUntil(absent::healthy, 10_000)).isTrue();
        });
  }

  /** Gives a founder that was down meanwhile. */
  private static Node replaceAllThatItKnows(Stage stage, Reshaper operator) {
    Node absent = stage.cluster.node(0);
    absent.crash();
    grow(stage, operator, 3);
    for (Node founder : List.of(stage.cluster.node(1), stage.cluster.node(2))) {
      operator.tell("remove", founder);
      stage.time.runFor(60_000);
      assertThat(founder.removed()).isTrue();
      founder.crash();
    }
    return absent;
  }

  private static void grow(Stage stage, Reshaper operator, int added) {
    for (int i = 0; i < added; i++) {
      stage.time.runFor(5000);
      operator.add();
    }
    stage.time.runFor(60_000);
    assertThat(stage.cluster.topology().shardsOn(2 + added)).isNotEmpty();
  }

  private static void play(BiConsumer<Stage, Reshaper> script) {
    Layout layout = new Layout(3, 1, 4, new Settings(Stage.RETENTION, 4 << 10, 8));
    Stage.play(
        layout.with(new Growth(0, Duration.ofSeconds(20)), 0),
        stage -> {
          Reshaper operator = new Reshaper(stage.cluster);
          assertThat(operator.settle(60_000)).isTrue();
          script.accept(stage, operator);
        });
  }
}
