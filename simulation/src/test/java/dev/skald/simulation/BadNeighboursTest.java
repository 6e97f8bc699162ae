package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Service;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.request.Request;
import dev.skald.core.request.Request.Pause.Verb;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.shard.ShardStatus;
import dev.skald.model.json.Json;
import dev.skald.simulation.Shop.Period;
import dev.skald.simulation.load.Operator;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Whatever one handler does, checkouts that have nothing to do with it go on as usual. */
class BadNeighboursTest {
  private final Shop shop =
      new Shop(
          Shop.layout(3).with(Shop.REAL_LOG),
          2,
          300,
          1,
          app ->
              app.object("pest", new Pest(0, 0))
                  .saga(Pest.POKE)
                  .service(
                      Service.of("sluggard", Pest.Sluggard.class, new Pest.Sluggard())
                          .withKeyLifetime(Duration.ofHours(3))));
  private final Shop.Stream checkouts = shop.checkouts(shop::anyKey, shop::anyKey, 0).rate(500);

  @Test
  void aSlowHandlerThatClientsCallTooOften() {
    Shop.Stream slow = shop.stream(id -> call("one", new Pest.Work(100_000, 1), id)).rate(20);
    shop.run(2);
    Period period = assertCheckoutsGoOn(4);

    assertThat(restrained()).containsEntry("pest/work", "slow");
    assertThat(slow.finishedPerSecond(period)).isGreaterThan(9);
    slow.rate(0);
    shop.run(2);
    assertThat(slow.visits).allMatch(visit -> visit.finished() || visit.code == ResultCode.BUSY);
    assertThat(state("one").turns())
        .isEqualTo(slow.visits.stream().filter(Shop.Visit::finished).count());
  }

  @Test
  void aSlowHandlerThatIsCalledForManyKeys() {
    Shop.Stream slow = shop.stream(id -> call(id, new Pest.Work(100_000, 1), id)).rate(20);
    shop.run(3);
    Period period = assertCheckoutsGoOn(4);

    assertThat(slow.p99(period)).isLessThan(230);
  }

  @Test
  void aSlowStep() {
    Shop.Stream pokes = shop.stream(id -> poke(id, id, 100_000)).rate(20);
    shop.run(3);
    Period period = assertCheckoutsGoOn(3);

    assertThat(pokes.sentIn(period)).allMatch(visit -> visit.answer.contains("completed"));
    assertThat(pokes.p99(period)).isLessThan(290);
  }

  @Test
  void aSlowStepThatIsCancelledWhileItWaitsNeverTakesEffect() {
    checkouts.rate(0);
    for (int i = 0; i < 20; i++) {
      shop.anyNode().submit(List.of(poke("p" + i, "one", 100_000)), answers -> {});
    }
    shop.run(0.6);
    int completed = 0;
    for (int i = 0; i < 20; i++) {
      shop.ask(Request.cancel("poke", "p" + i));
    }
    shop.run(4);
    for (int i = 0; i < 20; i++) {
      String status =
          Json.tree(ask(Request.inspect("poke", "p" + i)).body()).path("status").asString();
      assertThat(status).isIn("completed", "compensated");
      completed += status.equals("completed") ? 1 : 0;
    }

    assertThat(completed).isBetween(1, 15);
    assertThat(state("one").turns()).isEqualTo(completed);
  }

  @Test
  void aSlowHandlerOnASchedule() {
    ask(call("one", new Pest.Repeat(1000, 400_000), "k"));
    shop.run(3.5);
    long before = state("one").turns();
    assertCheckoutsGoOn(4);

    assertThat(state("one").turns() - before).isBetween(4L, 5L);
  }

  @Test
  void slowEventsKeepTheirOrderAndCountOnceWhileStepsOvertakeThemAndTheLeaderDies() {
    checkouts.rate(0);
    Shop.Stream pokes = shop.stream(id -> poke(id, "poked", 0));
    pokes.rate(20);
    ask(call("sender", new Pest.Pass("poked", 50, 30_000), "k1"));
    ask(call("sender", new Pest.Pass("calm", 50, 30_000), "k2"));
    shop.run(1);
    pokes.rate(0);
    shop.run(0.2);
    shop.cluster.node(shop.shardOf("calm")).crash();
    shop.run(10);

    Pest inOrder = new Pest(0, 0);
    for (int mark = 0; mark < 100; mark++) {
      inOrder = inOrder.plus(mark);
    }
    assertThat(state("calm")).isEqualTo(inOrder);
    assertThat(pokes.visits).allMatch(Shop.Visit::finished);
    assertThat(state("poked").turns()).isEqualTo(100 + pokes.visits.size());
  }

  @Test
  void aBatchForASlowObjectTakesEffectInOrderUpToItsFirstRefusal() {
    checkouts.rate(0);
    List<Request> batch =
        LongStream.range(0, 60)
            .mapToObj(
                i ->
                    call("one", i % 2 == 0 ? new Pest.Work(40_000, i) : new Pest.Quick(i), "k" + i))
            .toList();
    List<Response> answers = new ArrayList<>();
    shop.anyNode().submit(batch, answers::addAll);
    shop.run(3);

    int taken = (int) answers.stream().takeWhile(answer -> answer.code() == ResultCode.OK).count();
    assertThat(taken).isBetween(10, 59);
    assertThat(answers.subList(taken, 60)).allMatch(answer -> answer.code() == ResultCode.BUSY);
    Pest inOrder = new Pest(0, 0);
    for (int mark = 0; mark < taken; mark++) {
      inOrder = inOrder.plus(mark);
    }
    assertThat(state("one")).isEqualTo(inOrder);
  }

  @Test
  void aFloodOfCallsToOneObjectGetsOnlyThatObjectRefused() {
    int shard = shop.shardOf("one");
    Shop.Stream flood = shop.stream(id -> call("one", new Pest.Work(1000, 1), id)).rate(2000);
    Shop.Stream others =
        shop.stream(id -> call(shop.keyWhere("p", s -> s == shard), new Pest.Quick(1), id));
    others.rate(100);
    shop.run(3);
    Period period = assertCheckoutsGoOn(2);

    assertThat(flood.refusedShare(period)).isGreaterThan(0.5);
    assertThat(others.p99(period)).as("%s", others).isLessThan(35);
  }

  @Test
  void anObjectThatIsCalledNowAndThenIsNotTakenForPartOfAFlood() {
    checkouts.rate(0);
    int shard = shop.shardOf("one");
    String quiet = shop.keyWhere("p", s -> s == shard);
    Shop.Stream flood = shop.stream(id -> call("one", new Pest.Work(1000, 1), id)).rate(2000);
    Shop.Stream bystander = shop.stream(id -> call(quiet, new Pest.Quick(1), id)).rate(100);
    shop.run(3);
    Period period = shop.run(1);
    shop.run(1);

    assertThat(flood.refusedShare(period)).isGreaterThan(0.25);
    assertThat(bystander.refusedShare(period)).as("%s", bystander).isZero();
  }

  @Test
  void actionsThatBlockBeforeTheyReturn() {
    ask(call("one", new Pest.Delegate(200), "k1"));
    shop.run(1);
    ask(call("one", new Pest.Delegate(200), "k2"));
    assertCheckoutsGoOn(2);

    assertThat(state("one").turns()).isEqualTo(400);
  }

  @Test
  void aHandlerThatHangsForEveryKeyIsPausedAfterAFewThreads() {
    shop.run(5); // After a stall, calls are paced by the rate before it.
    Pest.HANGS.get()[0] = 0;
    Shop.Stream hanging = shop.stream(id -> call(id, new Pest.Hangs(), id)).rate(30);
    Shop.Stream sound = shop.stream(id -> call(id, new Pest.Quick(1), id)).rate(30);
    shop.run(10);
    int hangs = Pest.HANGS.get()[0];
    Period period = assertCheckoutsGoOn(3);

    assertThat(hangs).isBetween(1, 30).isEqualTo(Pest.HANGS.get()[0]);
    assertThat(hanging.sentIn(period)).allMatch(visit -> visit.answer.contains("is paused"));
    assertThat(sound.p99(period)).isLessThan(40);
    assertThat(restrained()).containsOnly(Map.entry("pest/hangs", "paused"));
  }

  @Test
  void aMassOfEventsThatThrowIsRetriedSlowlyAndHoldsUpNoOtherRetry() {
    long mendedAt = shop.time.trueMillis() + 9000;
    for (int i = 0; i < 20; i++) {
      ask(call("s" + i, new Pest.Spray(1000, mendedAt), "k"));
    }
    shop.run(2);
    long failures = total("handlerFailures");
    ask(call("sender", new Pest.Pass("other", 5, 30_000), "k"));
    assertCheckoutsGoOn(2);

    assertThat(total("handlerFailures") - failures).isLessThan(10_000);
    assertThat(state("other").turns()).isEqualTo(10);
    assertThat(stalled()).contains("not yet");
    checkouts.rate(0);
    shop.run(20);
    assertThat(stalled()).isEmpty();
    assertThat(state("s7-7").turns()).isEqualTo(1);
  }

  @Test
  void eventsThatDoubleRoundACycleAreSlowedAndAnOperatorCanPauseThem() {
    ask(call("b0", new Pest.Breed(1, 1000), "k"));
    shop.run(5);
    long turns = total("turns");
    assertCheckoutsGoOn(2);
    checkouts.rate(0);

    assertThat(total("turns") - turns).as("turns in 3 s, with the checkouts'").isLessThan(20_000);
    assertThat(restrained()).containsEntry("pest/breed", "demoted");

    command(Verb.PAUSE, "breed");
    long bred = turnsOfSomeBreeders();
    shop.cluster.nodes().forEach(Node::losePower);
    shop.cluster.nodes().forEach(Node::start);
    shop.run(4);
    assertThat(turnsOfSomeBreeders()).isEqualTo(bred);
    assertThat(stalled()).contains("pest/breed is paused");

    command(Verb.RESUME, "breed");
    shop.run(2);
    assertThat(turnsOfSomeBreeders()).isGreaterThan(bred);
  }

  @Test
  void onlyAHandlerThatExistsCanBePaused() {
    assertThat(shop.ask(new Request.Pause(0, Verb.PAUSE, "pest", "nothing")).code())
        .isEqualTo(ResultCode.NOT_FOUND);
  }

  @Test
  void aBurstOfSchedulesUsesTheTimeThatIsSpare() {
    long at = shop.time.trueMillis() + 3000;
    for (int i = 0; i < 40; i++) {
      ask(call("r" + i, new Pest.Remind(1500, at), "k"));
    }
    shop.run((at - shop.time.trueMillis()) / 1000.0);
    assertCheckoutsGoOn(1);

    assertThat(total("schedulesFired")).isEqualTo(60_000);
  }

  @Test
  void aLargeCollectionIsReadAsAQueueAndThenDeleted() {
    for (int i = 0; i < 20; i++) {
      ask(call("big", new Pest.Fill(5000 * i, 5000), "k" + i));
    }
    Shop.Stream reader = shop.stream(id -> call("big", new Pest.Take(100), id)).rate(50);
    Period period = assertCheckoutsGoOn(1);
    reader.rate(0);
    assertThat(reader.sentIn(period)).allMatch(visit -> visit.answer.equals("100"));
    ask(call("big", new Pest.Vanish(), "k"));
    assertCheckoutsGoOn(1);

    assertThat(Json.tree(ask(call("big", new Pest.Take(1), "last")).body()).asInt()).isZero();
    assertThat(leaders())
        .as("a deletion that is under way is due at time 0")
        .allMatch(shard -> shard.gauges().getOrDefault("nextWorkDue", 1L) > 0);
  }

  @Test
  void slowCodeAndFailingEventsAndACycleAllAtOnce() {
    shop.run(5);
    shop.stream(id -> call("one", new Pest.Work(100_000, 1), id)).rate(20);
    ask(call("timed", new Pest.Repeat(1000, 400_000), "k"));
    ask(call("s", new Pest.Spray(5000, Long.MAX_VALUE), "k"));
    ask(call("b0", new Pest.Breed(1, 1000), "k"));
    shop.run(10);

    assertCheckoutsGoOn(2);
    assertThat(restrained()).containsKeys("pest/work", "pest/breed");
  }

  @Test
  void aRushOnOneItemWhileSchedulesFireAndAStepIsSlow() {
    shop.stream(id -> poke(id, id, 100_000)).rate(20);
    long at = shop.time.trueMillis() + 4000;
    for (int i = 0; i < 20; i++) {
      ask(call("r" + i, new Pest.Remind(1500, at), "k"));
    }
    shop.run((at - shop.time.trueMillis()) / 1000.0);
    Shop.Stream rush = shop.checkouts(() -> "hot", shop::anyKey, 0.2).rate(1500);
    Period period = assertCheckoutsGoOn(2);

    assertThat(rush.sentIn(period)).allMatch(Shop.Visit::finished);
    assertThat(total("schedulesFired")).isEqualTo(30_000);
  }

  @Test
  void aNodeDiesWhileAHandlerHangsAndACycleRuns() {
    shop.run(5);
    ask(call("b0", new Pest.Breed(1, 1000), "k"));
    shop.stream(id -> call(id, new Pest.Hangs(), id)).rate(30);
    shop.run(3);
    shop.cluster.node(0).crash();
    shop.run(10);
    Period period = assertCheckoutsGoOn(2);

    assertThat(checkouts.p99(period)).as("%s", checkouts).isLessThan(60);
  }

  private Period assertCheckoutsGoOn(double seconds) {
    Period period = shop.run(seconds);
    shop.run(1);
    assertThat(checkouts.p99(period)).as("%s", checkouts).isLessThan(70);
    return period;
  }

  private static Request call(String key, Record message, String idempotencyKey) {
    String handler = message.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    return Request.invoke("pest", key, handler, Json.write(message), idempotencyKey);
  }

  private static Request poke(String id, String key, long micros) {
    return Request.start("poke", id, Json.write(new Pest.Poke(key, micros)), 5000);
  }

  private Response ask(Request request) {
    Response answer = shop.ask(request);
    assertThat(answer.code()).as("%s", Json.tree(answer.body())).isEqualTo(ResultCode.OK);
    return answer;
  }

  private void command(Verb verb, String handler) {
    for (ShardSpec shard : shop.cluster.topology().shards()) {
      ask(new Request.Pause(shard.id(), verb, "pest", handler));
    }
  }

  private Pest state(String key) {
    JsonNode state = Json.tree(ask(Request.read("pest", key)).body()).path("state");
    return new Pest(state.path("turns").asLong(), state.path("digest").asLong());
  }

  private long turnsOfSomeBreeders() {
    return LongStream.range(0, 30).map(i -> state("b" + i).turns()).sum();
  }

  private String stalled() {
    StringBuilder all = new StringBuilder();
    for (ShardSpec shard : shop.cluster.topology().shards()) {
      Json.tree(ask(Operator.listStalled(shard)).body()).path("stalled").forEach(all::append);
    }
    return all.toString();
  }

  private Collection<ShardStatus> leaders() {
    Collection<ShardStatus> leaders = shop.cluster.leaders().values();
    assertThat(leaders).hasSize(3);
    return leaders;
  }

  private long total(String counter) {
    return leaders().stream().mapToLong(shard -> shard.counters().getOrDefault(counter, 0L)).sum();
  }

  private Map<String, String> restrained() {
    Map<String, String> all = new HashMap<>();
    leaders().forEach(shard -> all.putAll(shard.restrained()));
    return all;
  }
}
