package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A leader with a bare quorum is suspended, starts a saga, and may lose power at any moment after.
 * Its other peers stay dead. For a long run, add {@code -Dheld.seeds=1000}.
 */
class HeldEntryTest {
  private static final int SEEDS = Integer.getInteger("held.seeds", 4);
  private static final long WAIT_MILLIS = 20_000;

  private static final Saga<Integer, Integer> ORDER =
      Saga.of(
          "order",
          Integer.class,
          plan -> plan.awaitSignal("paid", Integer.class, Duration.ofMillis(WAIT_MILLIS)));

  private static final Request START = Request.start("order", "o", Json.write(1), 0);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void theSagaHasItsWholeTimeAndNoMore(int copies) {
    for (int seed = 0; seed < SEEDS; seed++) {
      play(copies, seed);
    }
  }

  private static void play(int copies, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Settings settings = new Settings(Duration.ofMinutes(30), 4 << 10, 8);
    Layout layout = new Layout(copies, 1, 1, settings).withCopies(copies);
    Cluster cluster = new Cluster(App.named("shop").saga(ORDER), layout, seed, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    Node leader = cluster.node(cluster.leaders().get(0).leader());
    List<Node> others = new ArrayList<>(cluster.nodes());
    others.remove(leader);
    Collections.shuffle(others, random);
    others.subList(0, copies / 2).forEach(Node::crash);
    cluster.time().runFor(5000);

    Network.Trap deafness =
        cluster.network().trap(frame -> frame.to() == leader.index() && frame.from() != frame.to());
    leader.suspend(random.nextBoolean() ? random.nextInt(3000, 30_000) : 3_600_000);
    leader.submit(List.of(START), answers -> {});
    cluster.time().runFor(random.nextInt(30));
    deafness.open();
    cluster.time().runFor(random.nextInt(random.nextBoolean() ? 8 : 300));
    leader.setClockError(0);
    if (random.nextInt(4) > 0) {
      leader.losePower();
      leader.start();
    }
    cluster.time().runFor(WAIT_MILLIS - 2000);

    assertThat(status(cluster, leader)).as("seed " + seed).isEqualTo("running");
    cluster.time().runFor(WAIT_MILLIS + 5000);
    assertThat(status(cluster, leader)).as("seed " + seed).isEqualTo("compensated");
  }

  private static String status(Cluster cluster, Node node) {
    return Json.tree(cluster.ask(node, START).body()).path("status").asString();
  }
}
