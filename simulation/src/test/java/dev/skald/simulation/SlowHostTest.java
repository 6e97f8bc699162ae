package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.shard.ShardStatus;
import dev.skald.model.wire.Bytes;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.tidewell.Stock;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Where leaders go when one host is slow, barred from leading, or has a hot shard. */
class SlowHostTest {
  private static final Settings SETTINGS = new Settings(Stage.RETENTION, 1 << 20, 64);
  private static final int SHARDS = 10;

  enum Cause {
    DISK,
    CPU,
    DELAY,
    LOSS
  }

  @ParameterizedTest
  @EnumSource
  void aSlowHostLeadsNothingWithinFiveSecondsAndThenReturnsGently(Cause cause) {
    for (int nodes : List.of(3, 5)) {
      Stage.play(
          new Layout(nodes, 2, SHARDS, SETTINGS),
          nodes,
          stage -> {
            writeToEveryShard(stage);
            stage.time.runFor(3000);
            Node slow = stage.cluster.node(1);
            int own = slow.host().leading();
            Runnable cure = slowDown(stage, slow, cause);
            // It stays ready until the new leaders say that they can do without it.
            BooleanSupplier relieved = () -> slow.host().leading() == 0 && !slow.host().healthy();
            assertThat(stage.time.runUntil(relieved, 5000)).isTrue();
            assertThat(slow.host().health().alive()).isTrue();
            assertThat(stage.time.runUntil(() -> slow.host().leading() > 0, 15_000)).isFalse();
            assertThat(stage.others(slow)).allMatch(Node::saysHealthy);

            cure.run();
            assertThat(stage.time.runUntil(() -> slow.host().leading() > 0, 8000)).isTrue();
            assertThat(slow.saysHealthy()).isTrue();
            assertThat(stage.time.runUntil(() -> slow.host().leading() > 1, 200)).isFalse();
            assertThat(stage.time.runUntil(() -> slow.host().leading() == own, 5000)).isTrue();
          });
    }
  }

  @Test
  void aHostThatKeepsTurningSlowTakesItsShardBackOnlyWhenItsStandInCannotKeepUp() {
    Stage.play(
        new Layout(3, 1, 3, SETTINGS),
        1,
        stage -> {
          List<String> keys = Stream.of(0, 1, 2).map(each -> stage.keyOn(each, "stock")).toList();
          int[] requests = {1};
          keys.forEach(key -> write(stage, key, () -> requests[0]));
          Node node = stage.cluster.node(1);
          for (int spell = 0; spell < 2; spell++) {
            stage.await(() -> node.host().leading() == 1);
            Runnable cure = slowDown(stage, node, Cause.CPU);
            stage.await(() -> node.host().leading() == 0);
            cure.run();
            stage.await(() -> !node.host().health().slow());
          }
          assertThat(stage.time.runUntil(() -> node.host().leading() > 0, 20_000)).isFalse();
          assertThat(node.saysHealthy()).isTrue();

          // A node can now run one shard's turns, but not those of two.
          stage.cluster.nodes().forEach(each -> each.setCosts(new Costs(1000, 0, 0, 0)));
          requests[0] = 30;
          assertThat(stage.time.runUntil(() -> node.host().leading() == 1, 10_000)).isTrue();
        });
  }

  @Test
  void nothingMovesWhenAllAreSlowOrWhenOnePausesNowAndThen() {
    Stage.play(
        new Layout(3, 2, SHARDS, SETTINGS),
        1,
        stage -> {
          writeToEveryShard(stage);
          stage.time.runFor(5000);
          List<Integer> terms = terms(stage);
          Node node = stage.cluster.node(1);
          for (int pause = 0; pause < 5; pause++) {
            node.pause();
            stage.time.runFor(400);
            node.resume();
            assertThat(stage.time.runUntil(() -> !node.saysHealthy(), 4000)).isFalse();
          }
          List<Node> all = stage.cluster.nodes();
          List<Runnable> cures =
              all.stream().map(each -> slowDown(stage, each, Cause.CPU)).toList();
          BooleanSupplier anySlow =
              () -> all.stream().anyMatch(each -> each.host().health().slow());
          assertThat(stage.time.runUntil(anySlow, 10_000)).isFalse();
          cures.forEach(Runnable::run);
          stage.time.runFor(100);
          assertThat(terms(stage)).isEqualTo(terms);
          all.forEach(each -> slowDown(stage, each, Cause.DISK));
          assertThat(stage.time.runUntil(anySlow, 20_000)).isFalse();
        });
  }

  @Test
  void aSlowHostDoesNotReturnMerelyBecauseTheOthersHaveBecomeBusy() {
    Stage.play(
        new Layout(3, 2, SHARDS, SETTINGS),
        1,
        stage -> {
          writeToEveryShard(stage);
          Node slow = stage.cluster.node(1);
          hold(stage, slow, () -> 110);
          stage.await(() -> slow.host().health().slow());
          stage.others(slow).forEach(other -> hold(stage, other, () -> 45));
          assertThat(stage.time.runUntil(() -> !slow.host().health().slow(), 10_000)).isFalse();
        });
  }

  @Test
  void aHostThatIsThreeTimesAsSlowAsBusyPeersKeepsItsShards() {
    Stage.play(
        new Layout(3, 2, SHARDS, SETTINGS),
        1,
        stage -> {
          writeToEveryShard(stage);
          Node slowest = stage.cluster.node(1);
          stage.others(slowest).forEach(other -> hold(stage, other, () -> 8));
          hold(stage, slowest, () -> 50);
          assertThat(stage.time.runUntil(() -> slowest.host().health().slow(), 10_000)).isFalse();
        });
  }

  @Test
  void aSlowHostServesAndLeadsWhenItIsNeeded() {
    Stage.play(
        new Layout(3, 2, SHARDS, SETTINGS),
        1,
        stage -> {
          writeToEveryShard(stage);
          Node slow = stage.cluster.node(1);
          // Every vote needs this disk, and its stalls alone can outlast the time allowed.
          slow.disk().stopStalling();
          slowDown(stage, slow, Cause.DISK);
          stage.await(() -> slow.host().health().slow());
          stage.cluster.node(0).losePower();
          assertThat(stage.time.runUntil(slow::saysHealthy, 1500)).isTrue();
          stage.time.runFor(1500);
          assertThat(stage.cluster.leaders()).hasSize(SHARDS);
        });
  }

  @Test
  void aSlowHostWhoseDiskAlsoStallsServesWhenItIsNeeded() {
    Stage.play(
        new Layout(3, 2, SHARDS, SETTINGS),
        1,
        stage -> {
          writeToEveryShard(stage);
          Node slow = stage.cluster.node(1);
          slowDown(stage, slow, Cause.DISK);
          stage.await(() -> slow.host().health().slow());
          stage.cluster.node(0).losePower();
          assertThat(stage.time.runUntil(slow::saysHealthy, 1500)).isTrue();
          long start = stage.time.micros();
          stage.await(() -> stage.cluster.leaders().size() == SHARDS);
          assertThat(stage.time.micros() - start).isLessThan(5_000_000);
        });
  }

  @Test
  void aNodeThatIsToldToLeadNothingStaysSoThroughARestartUntilItIsToldOtherwise() {
    Stage.play(
        9,
        stage -> {
          Node node = stage.cluster.node(0);
          stage.client.askOk(Request.cluster("lead-nothing", node.toString(), Bytes.EMPTY));
          assertThat(stage.time.runUntil(() -> node.host().leading() == 0, 2000)).isTrue();
          assertThat(node.saysHealthy()).isTrue();
          stage.time.runFor(10_000);
          node.losePower();
          node.start();
          assertThat(stage.time.runUntil(() -> node.host().leading() > 0, 20_000)).isFalse();
          assertThat(stage.others(node)).allMatch(other -> other.host().leading() >= 4);

          stage.client.askOk(Request.cluster("lead", node.toString(), Bytes.EMPTY));
          assertThat(stage.time.runUntil(() -> node.host().leading() == 3, 20_000)).isTrue();
        });
  }

  @Test
  void theHostOfAHotShardIsRelievedOfItsOthersAndThenLeftAlone() {
    Stage.play(
        new Layout(3, 2, 9, SETTINGS),
        1,
        stage -> {
          stage.time.runFor(5000);
          Node host = stage.leader(4);
          SplittableRandom random = new SplittableRandom(1);
          write(stage, stage.keyOn(4, "stock"), () -> random.nextInt(40, 120));
          assertThat(stage.time.runUntil(() -> host.host().leading() == 1, 25_000)).isTrue();
          assertThat(stage.leader(4)).isEqualTo(host);
          List<Integer> terms = terms(stage);
          stage.time.runFor(20_000);
          assertThat(terms(stage)).isEqualTo(terms);
        });
  }

  private static List<Integer> terms(Stage stage) {
    return stage.cluster.leaders().values().stream().map(ShardStatus::term).toList();
  }

  private static void writeToEveryShard(Stage stage) {
    for (int shard = 0; shard < SHARDS; shard++) {
      write(stage, stage.keyOn(shard, "stock"), () -> 1);
    }
  }

  /** Sends that many writes every 50 ms. */
  private static void write(Stage stage, String key, IntSupplier requests) {
    List<Request> calls =
        Stream.<Request>generate(() -> stage.client.call("stock", key, new Stock.Restock(1)))
            .limit(requests.getAsInt())
            .toList();
    stage.cluster.node(2).submit(calls, answers -> {});
    stage.time.afterMillis(50, () -> write(stage, key, requests));
  }

  /** Gives the cure. */
  private static Runnable slowDown(Stage stage, Node node, Cause cause) {
    SplittableRandom random = new SplittableRandom(1);
    return switch (cause) {
      case DISK -> {
        node.disk().setSlowdown(60);
        yield () -> node.disk().setSlowdown(1);
      }
      case CPU -> {
        AtomicBoolean cured = new AtomicBoolean();
        stutter(stage, node, cured);
        yield () -> cured.set(true);
      }
      case DELAY -> hold(stage, node, () -> 50)::open;
      // TCP sends a lost packet again, and what follows it waits.
      case LOSS -> hold(stage, node, () -> random.nextInt(20) == 0 ? 200 : 0)::open;
    };
  }

  private static void stutter(Stage stage, Node node, AtomicBoolean cured) {
    if (!cured.get()) {
      node.pause();
      stage.time.afterMillis(35, node::resume);
      stage.time.afterMillis(50, () -> stutter(stage, node, cured));
    }
  }

  /** Delays what the node sends, and keeps the order on each link. */
  private static Network.Trap hold(Stage stage, Node node, IntSupplier millis) {
    long[] freeAt = new long[stage.cluster.nodes().size()];
    return stage.network.trap(
        frame -> {
          if (frame.from() != node.index() || frame.to() == node.index()) {
            return false;
          }
          long now = stage.time.micros();
          freeAt[frame.to()] = Math.max(freeAt[frame.to()], now + 1000L * millis.getAsInt());
          stage.time.afterMicros(
              freeAt[frame.to()] - now + 500, () -> stage.network.deliver(frame));
          return true;
        });
  }
}
