package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.testkit.cluster.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * As {@link LastBatchTest}, with faults that are drawn at random on a busy shard. For a long run,
 * add {@code -Dlast.batch.seeds=500}.
 */
class LastBatchStormTest {
  private static final long WAIT_MILLIS = 40_000;

  private static final Saga<Integer, Integer> ORDER =
      Saga.of(
          "order",
          Integer.class,
          plan -> plan.awaitSignal("paid", Integer.class, Duration.ofMillis(WAIT_MILLIS)));

  record Tally(int count) {
    @Exposed
    record Add() implements Event<Tally> {
      @Override
      public Tally apply(Tally tally, Turn<Tally> turn) {
        return new Tally(tally.count + 1);
      }
    }
  }

  private final List<String> answered = new ArrayList<>();
  private Cluster cluster;
  private Timeline time;
  private SplittableRandom random;
  private Node leader;
  private int orders;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("last.batch.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPowerCutLengthensNoAnsweredWaitWhoeverReturnsFirst(long seed) {
    int copies = seed % 2 == 0 ? 5 : 3;
    begin(copies, copies, seed);
    List<Runnable> heal = new ArrayList<>();
    for (int left = 30 + random.nextInt(30); left > 0; left--) {
      if (left < 20 && random.nextInt(15) == 0) {
        heal.add(cluster.network().cut(List.of(leader.index()), List.of(anyFollower().index())));
      }
      order();
      time.runFor(1);
    }
    long stoppedAt = time.trueMillis();
    List<String> begun = List.copyOf(answered);
    cluster.nodes().forEach(Node::losePower);
    heal.forEach(Runnable::run);
    cluster.nodes().forEach(node -> time.afterMillis(5000 + random.nextLong(15_000), node::start));

    runTo(stoppedAt + WAIT_MILLIS + 500);
    assertThat(begun).isNotEmpty().allMatch(id -> status(id).equals("compensated"));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSuspensionInAMoveShortensNoWaitAndNoKeysLife(long seed) {
    int copies = seed % 2 == 0 ? 5 : 3;
    begin(copies + 1, copies, seed);
    Node drained = anyFollower();
    new Reshaper(cluster).tell("drain", drained);
    for (int left = random.nextInt(120); left > 0; left--) {
      order();
      time.runFor(1);
    }
    List<Node> dead = new ArrayList<>();
    for (int left = random.nextInt(4) == 0 ? 0 : copies / 2; dead.size() < left; ) {
      Node follower = anyFollower();
      if (follower.up()) {
        follower.crash();
        dead.add(follower);
      }
    }
    time.runFor(random.nextBoolean() ? 0 : random.nextLong(1500));
    Network.Trap deafness =
        cluster.network().trap(frame -> frame.to() == leader.index() && frame.from() != frame.to());
    leader.suspend(180_000);
    long sentAt = time.trueMillis();
    String id = order();
    leader.submit(List.of(add()), answers -> {});
    time.afterMillis(random.nextLong(50), deafness::open);
    time.runFor(random.nextLong(60));
    if (random.nextInt(3) > 0) {
      leader.crash();
      time.afterMillis(random.nextLong(2000), leader::start);
    }
    dead.forEach(node -> time.afterMillis(random.nextLong(5000), node::start));
    time.afterMillis(random.nextLong(8000), () -> leader.setClockError(0));
    if (random.nextBoolean()) {
      time.runUntil(() -> leader.up() && cluster.leaders().containsKey(0), 10_000);
      time.runFor(random.nextLong(20));
      leader.crash();
      time.afterMillis(3000, leader::start);
    }

    runTo(sentAt + WAIT_MILLIS - 100);
    assertThat(status(id)).isEqualTo("running");
    leader.crash();
    runTo(sentAt + 55_000);
    Node other = cluster.node((leader.index() + 1) % copies);
    assertThat(cluster.ask(other, add()).status()).isEqualTo(200);
    assertThat(Json.tree(cluster.ask(other, Request.read("tally", "t")).body()).toString())
        .contains("\"count\":1}");
  }

  private void begin(int nodes, int copies, long seed) {
    Settings settings = new Settings(Duration.ofMinutes(1), 4 << 10, 8);
    App shop = App.named("shop").saga(ORDER).object("tally", new Tally(0));
    cluster = new Cluster(shop, new Layout(nodes, 1, 1, settings).withCopies(copies), seed, null);
    time = cluster.time();
    random = cluster.newRandom();
    time.runUntil(cluster::healthy, 60_000);
    time.runFor(5000);
    leader = cluster.node(cluster.leaders().get(0).leader());
  }

  private Node anyFollower() {
    List<Integer> followers = new ArrayList<>(cluster.topology().shards().getFirst().nodes());
    followers.remove(Integer.valueOf(leader.index()));
    return cluster.node(followers.get(random.nextInt(followers.size())));
  }

  private String order() {
    String id = "o" + orders++;
    leader.submit(
        List.of(start(id)),
        answers -> {
          if (answers.getFirst().status() < 300) {
            answered.add(id);
          }
        });
    return id;
  }

  private void runTo(long trueMillis) {
    time.runFor(trueMillis - time.trueMillis());
  }

  private static Request add() {
    return Request.invoke("tally", "t", "add", Json.write(new Tally.Add()), "key");
  }

  private static Request start(String id) {
    return Request.start("order", id, Json.write(1), 0);
  }

  private String status(String id) {
    return Json.tree(cluster.ask(leader, start(id)).body()).path("status").asString();
  }
}
