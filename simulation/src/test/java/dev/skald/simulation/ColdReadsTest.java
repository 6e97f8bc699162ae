package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.request.Request;
import dev.skald.core.shard.ShardStatus;
import dev.skald.model.json.Json;
import dev.skald.simulation.check.FinalState;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Stores whose reads miss their caches. */
class ColdReadsTest {
  private static final int KEYS = 2000;
  private static final int MISS_MICROS = 3000;

  private static final Saga<Gate, Void> WAITS =
      Saga.of(
          "waits",
          Gate.class,
          plan -> {
            plan.step("enter", (gate, done) -> new Gate.Enter().to(gate.name));
            plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
            return plan.step("leave", (gate, done) -> new Gate.Enter().to(gate.name));
          });

  /** A saga of the same name waits at it. */
  public record Gate(String name) {
    public record Enter() implements Step<Gate> {
      @Override
      public Gate apply(Gate gate, Turn<Gate> turn) {
        return new Gate(turn.key());
      }

      @Override
      public Gate undo(Gate gate, Turn<Gate> turn) {
        return gate;
      }
    }

    @Exposed
    public record Open() implements Event<Gate> {
      @Override
      public Gate apply(Gate gate, Turn<Gate> turn) {
        turn.signal(WAITS, turn.key(), "go", true);
        return gate;
      }
    }
  }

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
  void noLoopReadsTheRowsOfAWaitingSagaThatIsSignalled() {
    int sagas = 300;
    Shop shop = new Shop(3, 1, 500, 1, app -> app.object("gate", new Gate("")).saga(WAITS));
    for (int key = 0; key < sagas; key++) {
      shop.ask(Request.start("waits", "k" + key, Json.write(new Gate("k" + key)), 0));
    }
    shop.run(30);
    emptyCaches(shop);
    shop.cluster.nodes().forEach(node -> node.disk().setMissMicros(MISS_MICROS));

    for (int key = 0; key < sagas; key++) {
      Request open = Request.invoke("gate", "k" + key, "open", Json.write(Map.of()), "once");
      shop.anyNode().submit(List.of(open), answers -> {});
      shop.time.runFor(3);
    }
    shop.run(3);

    for (Node node : shop.cluster.nodes()) {
      assertThat(node.disk().missesOnLoops()).isLessThan(10);
    }
    for (int key = 0; key < sagas; key++) {
      byte[] status = shop.ask(Request.inspect("waits", "k" + key)).body();
      assertThat(Json.tree(status).get("status").asString()).isEqualTo("completed");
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
    List<Integer> terms = terms(shop);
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
    // A queue that waited on would congest its leader, and a hand-over would then empty it.
    assertThat(terms(shop)).isEqualTo(terms);
  }

  private static List<Integer> terms(Shop shop) {
    return shop.cluster.leaders().values().stream().map(ShardStatus::term).toList();
  }

  /** A checkpoint leaves objects in the leader's cache, but a restart does not. */
  private static void emptyCaches(Shop shop) {
    FinalState.awaitCheckpoints(shop.cluster);
    shop.cluster.nodes().forEach(Node::crash);
    shop.cluster.nodes().forEach(Node::start);
    shop.run(10);
  }

  private static Request.Invoke deposit(String wallet, String key) {
    return Request.invoke("wallet", wallet, "deposit", Json.write(Map.of("amount", 1)), key);
  }
}
