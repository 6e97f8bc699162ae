package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Overview;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.wire.Bytes;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.tidewell.Stock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes in three zones, of which the first, where the directory is led, is lost. */
class ZonesTest {
  private static final int SHARDS = 9;
  private static final List<Integer> ZONE = List.of(0, 3, 6);
  private static final Request REBUILD = Request.cluster("rebuild", "", Bytes.EMPTY);

  @Test
  void everyShardServesWithinTwoSecondsOfLosingAZoneFromTheFirstMoment() {
    Stage.play(
        layout(9, SHARDS),
        stage -> {
          ZONE.stream().map(stage.cluster::node).forEach(Node::losePower);

          List<Response> answers = new ArrayList<>();
          for (Node survivor : stage.cluster.nodes().stream().filter(Node::up).toList()) {
            for (String sku : keyOnEach(stage, "stock")) {
              Request write = stage.client.call("stock", sku, new Stock.Restock(1));
              survivor.submit(List.of(write), answers::addAll);
            }
          }
          stage.time.runFor(2000);

          assertThat(answers).hasSize(6 * SHARDS).allMatch(answer -> answer.status() == 200);
          assertThat(stage.cluster.topology().shards()).allMatch(shard -> shard.epoch() == 0);
        });
  }

  @Test
  void aNodeThatFindsThreeOfAZoneSilentDoesNotWaitForEachOfTheRest() {
    Stage.play(
        layout(24, 24),
        stage -> {
          IntStream.range(0, 8).forEach(i -> stage.cluster.node(3 * i).losePower());
          Node survivor = stage.cluster.node(1);
          for (int shard : List.of(3, 6, 9)) {
            survivor.submit(List.of(Request.read("tape", stage.keyOn(shard, "tape"))), all -> {});
          }
          stage.time.runFor(2000);

          long began = stage.time.micros();
          Request read = Request.read("tape", stage.keyOn(21, "tape"));

          assertThat(stage.cluster.ask(survivor, read).status()).isEqualTo(200);
          assertThat(stage.time.micros() - began).isLessThan(300_000);
        });
  }

  @Test
  void afterARebuildAFurtherDeathStopsNothingAndTheZoneGetsItsCopiesBack() {
    Stage.play(
        layout(9, SHARDS),
        stage -> {
          Reshaper operator = new Reshaper(stage.cluster);
          List<String> tapes = keyOnEach(stage, "tape");
          tapes.forEach(tape -> stage.append(tape, 1, 1));
          List<ShardSpec> before = stage.cluster.topology().shards();
          ZONE.stream().map(stage.cluster::node).forEach(Node::losePower);
          stage.time.runFor(12_000);
          assertThat(stage.cluster.topology().shards()).isEqualTo(before);

          stage.client.askOk(REBUILD);
          assertThat(operator.settle(60_000)).isTrue();

          for (ShardSpec shard : stage.cluster.topology().shards()) {
            assertThat(shard.nodes()).extracting(node -> node % 3).containsOnly(1, 2);
          }
          stage.leader(0).losePower();
          tapes.forEach(tape -> stage.append(tape, 2, 2));

          stage.cluster.nodes().stream().filter(node -> !node.up()).forEach(Node::start);
          stage.world.awaitHealth();
          assertThat(operator.settle(60_000)).isTrue();
          Overview after = operator.look().orElseThrow();
          assertThat(after.crowdedShards()).isZero();
          assertThat(after.nodes()).allMatch(n -> n.state().equals("active") && n.replicas() == 3);
          tapes.forEach(tape -> assertThat(stage.marks(tape)).isEqualTo(Stage.upTo(2)));
          stage.finish();
        });
  }

  @Test
  void noWriteWaitsTwoSecondsWhileAZoneFreezesIsRebuiltAndThaws() {
    Stage.play(
        layout(9, SHARDS),
        1,
        stage -> {
          Reshaper operator = new Reshaper(stage.cluster);
          List<Writer> writers =
              keyOnEach(stage, "stock").stream().map(sku -> new Writer(stage, sku)).toList();
          writers.forEach(Writer::write);

          ZONE.stream().map(stage.cluster::node).forEach(Node::pause);
          stage.time.runFor(8000);
          assertThat(stage.cluster.ask(stage.cluster.node(1), REBUILD).status()).isEqualTo(200);
          stage.await(
              () -> ZONE.stream().allMatch(n -> stage.cluster.topology().shardsOn(n).isEmpty()));
          Node further = stage.leader(0);
          further.losePower();
          stage.time.runFor(4000);
          ZONE.stream().map(stage.cluster::node).forEach(Node::resume);
          further.start();
          stage.world.awaitHealth();
          assertThat(operator.settle(120_000)).isTrue();

          assertThat(writers).allSatisfy(each -> assertThat(each.longestMillis).isLessThan(2000));
        });
  }

  @Test
  void aZoneMayBeLostAsSoonAsAShardHasMoreThanThreeCopies() {
    Stage.play(
        layout(6, 1),
        stage -> {
          stage.append("tape", 1, 1);
          stage.client.askOk(Request.cluster("replicas", "5", Bytes.EMPTY));
          stage.await(() -> stage.cluster.topology().shardOf(0).nodes().size() > 3);
          List<Integer> holders = stage.cluster.topology().shardOf(0).nodes();
          assertThat(holders).hasSize(5);

          int zone = holders.getLast() % 3;
          List.of(zone, zone + 3).forEach(node -> stage.cluster.node(node).losePower());

          stage.append("tape", 2, 2);
          assertThat(stage.marks("tape")).isEqualTo(Stage.upTo(2));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewcomerThatCanTakeNoCopyIsPassedOverAlone(boolean fullDisk) {
    for (int faulty : List.of(3, 4, 5)) {
      Stage.play(
          layout(6, 1),
          stage -> {
            stage.append("tape", 1, 400);
            if (fullDisk) {
              stage.cluster.node(faulty).disk().setFull(true);
            } else {
              stage.network.trap(frame -> frame.to() == faulty && !frame.kind().relayed());
            }

            stage.client.askOk(Request.cluster("replicas", "5", Bytes.EMPTY));
            stage.time.runFor(30_000);

            assertThat(stage.cluster.topology().shardOf(0).nodes())
                .hasSize(5)
                .doesNotContain(faulty);
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeWhoseDiskFilledGetsNothingBackUntilItRestartsOrHasWaited(boolean restarts) {
    Stage.play(
        layout(6, 6),
        stage -> {
          Node full = stage.cluster.node(0);
          full.disk().setFull(true);
          for (int shard = 0; shard < 6; shard++) {
            stage.append(stage.keyOn(shard, "tape"), 1, 2);
          }
          stage.await(() -> stage.cluster.topology().shardsOn(0).isEmpty());
          full.disk().setFull(false);
          Node directory = stage.leader(0);
          directory.crash();
          stage.await(() -> stage.cluster.leaders().size() == 6);
          directory.start();

          stage.time.runFor(100_000);
          assertThat(stage.cluster.topology().shardsOn(0)).isEmpty();

          if (restarts) {
            full.crash();
            full.start();
          }
          stage.time.runFor(restarts ? 20_000 : 400_000);
          assertThat(stage.cluster.topology().shardsOn(0)).hasSize(3);
        });
  }

  @Test
  void aRebuildIsRefusedUnlessThreeNodesAreLeft() {
    Stage.play(
        layout(3, SHARDS),
        stage -> {
          stage.cluster.node(2).losePower();
          stage.time.runFor(6000);

          assertThat(stage.client.ask(REBUILD).status()).isEqualTo(409);
        });
  }

  /** Writes to one object again and again. It tries one more node every 100 ms. */
  private static final class Writer {
    private final Stage stage;
    private final String sku;
    private int turn;
    private int written;
    long longestMillis;

    Writer(Stage stage, String sku) {
      this.stage = stage;
      this.sku = sku;
    }

    void write() {
      attempt(stage.client.call("stock", sku, new Stock.Restock(1)), written + 1, 0);
    }

    private void attempt(Request write, int number, long waitedMillis) {
      longestMillis = Math.max(longestMillis, waitedMillis);
      if (written == number) {
        write();
        return;
      }
      Node node = stage.cluster.node(turn++ % stage.cluster.nodes().size());
      node.submit(
          List.of(write),
          answers -> written = Math.max(written, answers.getFirst().status() == 200 ? number : 0));
      stage.time.afterMillis(100, () -> attempt(write, number, waitedMillis + 100));
    }
  }

  private static List<String> keyOnEach(Stage stage, String type) {
    return IntStream.range(0, SHARDS).mapToObj(shard -> stage.keyOn(shard, type)).toList();
  }

  private static Layout layout(int nodes, int shards) {
    return new Layout(nodes, 1, shards, new Settings(Stage.RETENTION, 4 << 10, 8))
        .with(new Growth(0, Duration.ofSeconds(6)), 3);
  }
}
