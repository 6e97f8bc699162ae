package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Saga;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.Shop.Period;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Handlers that take milliseconds, and so are too quick to be moved off the loop. */
class CostlyWorkTest {
  private static Shop shop(int nodes) {
    return new Shop(nodes, 1, 300, 1, app -> app.object("pest", new Pest(0, 0)));
  }

  private static Request work(String key, long micros, String id) {
    return Request.invoke("pest", key, "work", Json.write(new Pest.Work(micros, 1)), id);
  }

  @Test
  void aShardThatTheyFillGetsNoHostRested() {
    Shop shop = shop(9);
    shop.stream(id -> work(shop.anyKey(), 0, id)).rate(900);
    shop.stream(id -> work(shop.keyWhere("p", shard -> shard == 4), 8000, id)).rate(200);

    for (int second = 0; second < 20; second++) {
      shop.run(1);
      assertThat(shop.cluster.nodes()).noneMatch(node -> node.host().resting());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void aLongBatchOfThemHoldsUpNoOtherCall(int objects) {
    Shop shop = shop(3);
    shop.cluster.network().allowOvertaking();
    Shop.Stream others =
        shop.stream(id -> work(shop.keyWhere("idle", shard -> shard == 0), 0, id)).rate(50);
    shop.run(1);
    List<String> keys = new ArrayList<>();
    while (keys.size() < objects) {
      keys.add(shop.keyWhere("busy", shard -> shard == 0));
    }
    List<Response> answers = new ArrayList<>();
    long from = shop.now();
    for (int round = 1; round <= 3; round++) {
      List<Request> batch = new ArrayList<>();
      for (int i = 0; i < 800; i++) {
        batch.add(work(keys.get(i % objects), 4000, round + "-" + i));
      }
      shop.anyNode().submit(batch, answers::addAll);
      int due = 800 * round;
      shop.cluster.time().runUntil(() -> answers.size() == due, 5000);
    }
    Period meanwhile = new Period(from, shop.now());
    shop.run(1);

    assertThat(answers).hasSize(2400).allMatch(answer -> answer.code() == ResultCode.OK);
    assertThat(others.refusedShare(meanwhile)).as("%s", others).isZero();
    assertThat(others.p99(meanwhile)).as("%s", others).isLessThan(200);
  }

  @Test
  void longBatchesOfThemHoldUpNoOtherTokensBatches() {
    Shop shop = shop(3);
    shop.cluster.network().allowOvertaking();
    shop.run(1);
    for (int lane = 0; lane < 4; lane++) {
      shop.anyNode().submit(batchOnOneShard(shop, "import", 800, 4000), answers -> {});
    }

    for (int round = 0; round < 20; round++) {
      List<Response> answers = new ArrayList<>();
      shop.anyNode().submit(batchOnOneShard(shop, "shop", 20, 0), answers::addAll);
      shop.run(0.2);
      assertThat(answers).hasSize(20).allMatch(answer -> answer.code() == ResultCode.OK);
    }
  }

  private static List<Request> batchOnOneShard(Shop shop, String token, int size, long micros) {
    byte[] body = Json.write(new Pest.Work(micros, 1));
    return Stream.generate(() -> new Address("pest", shop.keyWhere(token, shard -> shard == 0)))
        .limit(size)
        .<Request>map(to -> new Request.Invoke(to, "work", body, "", "", "", token))
        .toList();
  }

  public record Crowd(int size) {}

  private static Shop shopWithCrowd(Duration deadline) {
    Saga<Crowd, Void> crowd =
        Saga.of(
            "crowd",
            Crowd.class,
            plan -> {
              plan.deadline(deadline);
              return plan.children(
                  "pokes",
                  Pest.POKE,
                  (input, done) ->
                      IntStream.range(0, input.size)
                          .mapToObj(i -> new Pest.Poke("p" + i, 5000))
                          .toList(),
                  Pest.Poke::key);
            });
    Shop shop =
        new Shop(
            3, 1, 300, 1, app -> app.object("pest", new Pest(0, 0)).saga(Pest.POKE).saga(crowd));
    shop.ask(Request.start("crowd", "all", Json.write(new Crowd(5000)), 0));
    return shop;
  }

  private static String statusOfCrowd(Shop shop) {
    return Json.tree(shop.ask(Request.inspect("crowd", "all")).body()).path("status").asString();
  }

  @Test
  void aWideStepOfThemShouldGetNoOtherStartRefused() {
    Shop shop = shopWithCrowd(Duration.ofMinutes(5));
    Shop.Stream checkouts = shop.checkouts(shop::anyKey, shop::anyKey, 0).rate(50);
    shop.run(3);
    Period period = shop.run(4);
    assertThat(statusOfCrowd(shop)).isEqualTo("running");
    shop.run(8);

    assertThat(statusOfCrowd(shop)).isEqualTo("completed");
    OpenBug.expect(
        "a wide step of costly children gets other starts refused",
        () -> assertThat(checkouts.refusedShare(period)).as("%s", checkouts).isZero(),
        () -> assertThat(checkouts.refusedShare(period)).isGreaterThan(0.1));
  }

  @Test
  void aWideStepMeetsItsDeadlineThoughOthersKeepItsHostsCongested() {
    Shop shop = shopWithCrowd(Duration.ofSeconds(20));
    shop.stream(id -> work(shop.anyKey(), 5000, id)).rate(1000);
    shop.run(20);
    shop.run(20);

    assertThat(statusOfCrowd(shop)).isEqualTo("completed");
  }
}
