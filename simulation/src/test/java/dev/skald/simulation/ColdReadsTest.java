package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.FinalState;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Stores whose reads miss their caches. */
class ColdReadsTest {
  private static final int KEYS = 2000;
  private static final int MISS_MICROS = 3000;

  @Test
  void noLoopReadsAColdRowItselfAndManyAreReadAtOnce() {
    Shop shop = new Shop(3, 1, 500, 1);
    for (int key = 0; key < KEYS; key++) {
      shop.anyNode().submit(List.of(deposit("k" + key, "first")), answers -> {});
      shop.time.runFor(1);
    }
    shop.run(1);
    emptyCaches(shop);
    shop.cluster.nodes().forEach(node -> node.disk().setMissMicros(MISS_MICROS));

    // One read at a time, each of the three shards could serve only 330 a second.
    int[] next = {0};
    List<Shop.Stream> streams =
        List.of(
            shop.checkouts(() -> "sku", () -> "k" + next[0]++, 0.1).rate(400),
            shop.stream(id -> deposit("k" + next[0]++, id)).rate(400),
            shop.stream(id -> deposit("k" + next[0]++, "first")).rate(400),
            shop.stream(id -> Request.read("wallet", "k" + next[0]++)).rate(400));
    Shop.Period period = shop.run(1);
    streams.forEach(stream -> stream.rate(0));
    shop.run(1);

    assertThat(next[0]).isBetween(KEYS / 2, KEYS);
    for (Shop.Stream stream : streams) {
      assertThat(stream.share(period, Shop.Visit::finished)).isOne();
      // One simulated read in 64 takes twenty times as long.
      assertThat(stream.p99(period)).isLessThan(400);
    }
    // A shard reads its own marks and counts once.
    for (Node node : shop.cluster.nodes()) {
      assertThat(node.disk().missesOnLoops()).isLessThan(10);
    }
  }

  @Test
  void aCachedObjectDoesNotWaitForAColdOneButACallThatFollowsAnotherDoes() {
    Shop shop = new Shop(3, 1, 500, 1);
    String cold = shop.keyWhere("cold", shard -> shard == 0);
    String cached = shop.keyWhere("cached", shard -> shard == 0);
    shop.ask(deposit(cold, "first"));
    emptyCaches(shop);
    shop.ask(deposit(cached, "first"));
    shop.cluster.nodes().forEach(node -> node.disk().setMissMicros(100_000));

    List<String> answered = new ArrayList<>();
    Node gateway = shop.anyNode();
    gateway.submit(
        List.of(deposit(cold, "a"), deposit(cached, "a")), answers -> answered.add("mixed"));
    shop.time.runFor(2);
    gateway.submit(
        List.of(deposit(cached, "b").following("a")),
        answers -> answered.add("follower " + answers.getFirst().code()));
    shop.time.runFor(2);
    gateway.submit(List.of(deposit(cached, "c")), answers -> answered.add("cached"));
    shop.run(3);
    assertThat(answered).hasSize(3).startsWith("cached").contains("follower OK");
  }

  @Test
  void aReadThatTakesMinutesHoldsUpNeitherItsOwnMessageNorThoseBehindIt() {
    Shop shop = new Shop(3, 1, 500, 1);
    shop.ask(deposit("cold", "first"));
    emptyCaches(shop);
    shop.cluster.nodes().forEach(node -> node.disk().setMissMicros(600_000_000));
    Shop.Stream checkouts = shop.checkouts(() -> "sku", () -> "cold", 0).rate(50);
    Shop.Period stuck = shop.run(1);
    shop.cluster.nodes().forEach(node -> node.disk().setMissMicros(0));
    shop.run(3);
    Shop.Period later = shop.run(1);
    checkouts.rate(0);
    shop.run(3);

    assertThat(checkouts.share(stuck, Shop.Visit::finished)).isPositive();
    assertThat(checkouts.share(later, Shop.Visit::finished)).isOne();
    assertThat(checkouts.p99(later)).isLessThan(100);
  }

  /** A checkpoint leaves objects in the leader's cache, but a restart does not. */
  private static void emptyCaches(Shop shop) {
    FinalState.awaitCheckpoints(shop.cluster);
    shop.cluster.nodes().forEach(Node::crash);
    shop.cluster.nodes().forEach(Node::start);
    shop.run(10);
  }

  private static Request.Call deposit(String wallet, String key) {
    return Request.call("wallet", wallet, "deposit", Json.write(Map.of("amount", 1)), key);
  }
}
