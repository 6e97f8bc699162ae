package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Saga;
import dev.skald.core.frame.Frames;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.Shop.Period;
import dev.skald.simulation.load.Operator;
import dev.skald.testkit.cluster.Delay;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is refused when there is too much work, and what is not. */
class AdmissionTest {
  /** Checkouts a second that a node of the usual speed takes with a little to spare. */
  private static final double NODE_RATE = 3500;

  @ParameterizedTest(name = "{0} nodes, {1} times slower, round trips of {2} us")
  @CsvSource({"3, 4, 100", "3, 8, 20000", "7, 16, 3000"})
  void anOverloadCostsLittleAndEndsWithItsCause(int nodes, int slowness, int roundTripMicros) {
    Overloads.Outcome outcome = Overloads.run(nodes, slowness, roundTripMicros, nodes + slowness);

    assertThat(outcome.faults()).as("%s", outcome).isEmpty();
  }

  @Test
  void aPauseBelowCapacityGetsNothingRefused() {
    Shop shop = new Shop(3, 8, 500, 1);
    shop.cluster.network().allowOvertaking();
    Shop.Stream checkouts = shop.checkouts().rate(3 * NODE_RATE / 8);
    long from = shop.run(1).from();
    for (Node node : shop.cluster.nodes()) {
      node.pause();
      shop.run(0.3);
      node.resume();
      shop.run(2);
    }

    assertThat(checkouts.refusedShare(new Period(from, shop.now()))).as("%s", checkouts).isZero();
  }

  @Test
  void firstSagasThatAreSlowOnlyWhileTheirCodeIsColdAreNotRefused() {
    int[] runs = {0};
    List<ResultCode> codes = startTwoHundredASecond(() -> runs[0]++ < 150 ? 8000 : 0);

    assertThat(codes).hasSize(800).containsOnly(ResultCode.OK);
  }

  @Test
  void firstSagasThatStaySlowAreRefused() {
    List<ResultCode> codes = startTwoHundredASecond(() -> 8000);

    assertThat(codes).filteredOn(ResultCode.BUSY::equals).hasSizeGreaterThan(200);
  }

  /** Gives the answers to four seconds of starts on a new shard, whose plans take that long. */
  private static List<ResultCode> startTwoHundredASecond(LongSupplier planMicros) {
    Saga<Pest.Poke, Void> saga =
        Saga.of(
            "poke",
            Pest.Poke.class,
            plan ->
                plan.step(
                    "poke",
                    (poke, done) -> {
                      Delay.thisTurn(planMicros.getAsLong());
                      return poke.to(poke.key());
                    }));
    Shop shop = new Shop(1, 1, 500, 1, app -> app.object("pest", new Pest(0, 0)).saga(saga));
    List<ResultCode> codes = new ArrayList<>();
    for (int i = 0; i < 800; i++) {
      Request start = Request.start("poke", "p" + i, Json.write(new Pest.Poke("p" + i, 0)), 5000);
      shop.anyNode().submit(List.of(start), answers -> codes.add(answers.getFirst().code()));
      shop.run(0.005);
    }
    shop.run(6);
    return codes;
  }

  @Test
  void mostOfAFloodIsRefusedBeforeItReachesALeader() {
    Shop shop = new Shop(3, 8, 300, 1);
    Shop.Stream flood = shop.checkouts().rate(4 * 3 * NODE_RATE / 8);
    shop.run(2);
    long before = refusedByLeaders(shop);
    Period period = shop.run(2);
    flood.rate(0);
    shop.run(1);

    long refused = flood.sentIn(period).stream().filter(Shop.Visit::refused).count();
    assertThat(refusedByLeaders(shop) - before).isPositive().isLessThan(refused * 2 / 3);
  }

  /** A full loop may answer later than {@code Cluster.leaders} waits. */
  private static long refusedByLeaders(Shop shop) {
    var asked = shop.cluster.nodes().stream().map(node -> node.host().status()).toList();
    assertThat(shop.time.runUntil(() -> asked.stream().allMatch(Future::isDone), 1000)).isTrue();
    return asked.stream()
        .flatMap(status -> status.join().stream())
        .mapToLong(shard -> shard.counters().getOrDefault("refusedAsBusy", 0L))
        .sum();
  }

  @ParameterizedTest(name = "{0} flooding")
  @CsvSource({"1", "5"})
  void floodingCustomersGetNoOtherCustomerRefused(int flooders) {
    Shop shop = new Shop(3, 8, 300, 1);
    assertOnlyTheFloodIsRefused(
        shop, shop.checkouts(shop::anyKey, () -> "greedy" + shop.random.nextInt(flooders), 0));
  }

  @Test
  void aFloodingTokenGetsNoOtherTokenRefused() {
    Shop shop = new Shop(3, 8, 300, 1);
    assertOnlyTheFloodIsRefused(
        shop,
        shop.stream(
            id -> {
              byte[] cart = Shop.checkout(id, shop.anyKey(), shop.anyKey(), false).body();
              return new Request.Start(new Address("checkout", id), cart, 30_000, "", "greedy");
            }));
  }

  private static void assertOnlyTheFloodIsRefused(Shop shop, Shop.Stream flood) {
    double capacity = 3 * NODE_RATE / 8;
    Shop.Stream others = shop.checkouts().rate(capacity / 4);
    shop.run(3);
    flood.rate(3 * capacity);
    Period period = shop.run(3);
    flood.rate(0);
    shop.run(1);

    assertThat(flood.refusedShare(period)).isGreaterThan(0.4);
    assertThat(flood.finishedPerSecond(period)).isGreaterThan(capacity / 4);
    assertThat(others.sentIn(period).stream().filter(Shop.Visit::refused).map(v -> v.answer))
        .as("%s", others)
        .isEmpty();
  }

  @Test
  void callsAndReadsOfSagasAreRefusedApart() {
    Shop shop = new Shop(1, 4, 300, 1, app -> app.object("pest", new Pest(0, 0)));
    byte[] work = Json.write(new Pest.Work(1000, 1));
    Shop.Stream calls = shop.stream(id -> Request.invoke("pest", id, "work", work, "")).rate(2000);
    Shop.Stream polls = shop.stream(id -> Request.inspect("checkout", id)).rate(100);
    Period period = shop.run(2);
    shop.run(1);

    assertThat(calls.refusedShare(period)).isGreaterThan(0.25);
    assertThat(polls.refusedShare(period)).isZero();
  }

  /** After one second the shard is first found to be behind, as it is by each new leader. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aCustomerWhoFloodsOneShardThroughOthersGetsFewWhoNeedItRefused(int secondsBefore) {
    Saga<Pest.Poke, Void> saga =
        Saga.of(
            "poke",
            Pest.Poke.class,
            plan -> plan.fairBy("key").step("poke", (poke, done) -> poke.to(poke.key())));
    Shop shop = new Shop(3, 1, 500, 1, app -> app.object("pest", new Pest(0, 0)).saga(saga));
    String greedy = shop.keyWhere("pest", shard -> shard == 0);
    Shop.Stream flood = pokesThroughOtherShards(shop, () -> greedy).rate(1000);
    Shop.Stream others =
        pokesThroughOtherShards(shop, () -> shop.keyWhere("pest", shard -> shard == 0)).rate(50);
    shop.run(secondsBefore);
    Period period = shop.run(3);
    shop.run(1);

    assertThat(flood.refusedShare(period)).isGreaterThan(0.3);
    assertThat(others.refusedShare(period)).as("%s", others).isLessThan(0.02);
  }

  private static Shop.Stream pokesThroughOtherShards(Shop shop, Supplier<String> pests) {
    return shop.stream(
        id ->
            Request.start(
                "poke",
                shop.keyWhere(id, shard -> shard != 0),
                Json.write(new Pest.Poke(pests.get(), 2000)),
                0));
  }

  @Test
  void aFloodOfBatchesGetsNoSingleCallRefused() {
    Shop shop = new Shop(3, 4, 300, 1, app -> app.object("pest", new Pest(0, 0)));
    shop.cluster.network().allowOvertaking();
    byte[] work = Json.write(new Pest.Work(500, 1));
    Shop.Stream singles =
        shop.stream(id -> Request.invoke("pest", shop.anyKey(), "work", work, id)).rate(100);
    List<Response> bulk = new ArrayList<>();
    long from = shop.now();
    for (int tick = 0; tick < 400; tick++) {
      List<Request> batch = new ArrayList<>();
      for (int i = 0; i < 400; i++) {
        batch.add(Request.invoke("pest", shop.anyKey(), "work", work, tick + "-" + i));
      }
      shop.anyNode().submit(batch, bulk::addAll);
      shop.run(0.01);
    }
    Period congested = new Period(from + 2000, shop.now());
    shop.run(2);

    assertThat(bulk.stream().filter(answer -> answer.code() == ResultCode.BUSY).count())
        .isGreaterThan(bulk.size() / 4);
    assertThat(singles.refusedShare(congested)).as("%s", singles).isZero();
  }

  @ParameterizedTest
  @MethodSource("dev.skald.simulation.Market#seeds")
  void undosAndCommandsPassAFloodOfStarts(long seed) {
    Shop shop = new Shop(Shop.layout(3).with(Shop.REAL_LOG), 4, 300, seed, app -> app);
    shop.cluster.network().allowOvertaking();
    Shop.Stream flood = shop.checkouts(() -> "hot", shop::anyKey, 0).rate(6 * NODE_RATE / 4);
    Shop.Stream declined = shop.checkouts(() -> "hot", shop::anyKey, 1).rate(200);
    Shop.Stream cancels = shop.stream(id -> Request.cancel("checkout", id)).rate(50);
    Shop.Stream listings =
        shop.stream(id -> Operator.listStalled(shop.cluster.topology().shards().getFirst()));
    listings.rate(20);
    shop.run(2);
    Period period = shop.run(2);
    shop.run(1);

    assertThat(flood.refusedShare(period)).isGreaterThan(0.25);
    assertThat(declined.p99AfterCharge(period)).as("three commits, and two hops").isLessThan(100);
    assertThat(cancels.sentIn(period))
        .allMatch(visit -> visit.code == ResultCode.NOT_FOUND && visit.endedAt - visit.at < 100);
    assertThat(listings.p99(period)).isLessThan(100);
  }

  @Test
  void undosPassTheCallsOfABurstOfSagas() {
    Shop shop = new Shop(Shop.layout(3).with(Shop.REAL_LOG), 4, 300, 1, app -> app);
    Shop.Stream declined =
        shop.checkouts(
                () -> shop.keyWhere("item", shard -> shard == 1),
                () -> shop.keyWhere("customer", shard -> shard == 1),
                1)
            .rate(200);
    shop.run(1);
    for (int i = 0; i < 1500; i++) {
      Request start =
          Shop.checkout(
              shop.keyWhere("b" + i, shard -> shard == 1),
              shop.keyWhere("item", shard -> shard != 1),
              shop.keyWhere("customer", shard -> shard != 1),
              false);
      shop.cluster.node(i % 2 == 0 ? 0 : 2).submit(List.of(start), answers -> {});
    }
    Period burst = shop.run(0.7);
    shop.run(1.5);

    assertThat(declined.p99AfterCharge(burst)).isLessThan(120);
  }

  @Test
  void onlySagasThatNeedACongestedShardAreRefusedAtWhateverStageTheyNeedIt() {
    Shop shop = new Shop(7, 4, 500, 1, app -> app.object("pest", new Pest(0, 0)).saga(Pest.POKE));
    shop.cluster.network().allowOvertaking();
    byte[] heavy = Json.write(new Pest.Poke(shop.keyWhere("pest", shard -> shard == 0), 2000));
    shop.stream(id -> Request.start("poke", shop.keyWhere(id, shard -> shard != 0), heavy, 0))
        .rate(1500);
    Shop.Stream needy = checkoutsOff(shop, 0, true).rate(100);
    Shop.Stream others = checkoutsOff(shop, 0, false).rate(100);
    shop.run(4);
    Period period = shop.run(2);
    shop.run(2);

    assertThat(needy.refusedShare(period)).as("%s", needy).isGreaterThan(0.3);
    assertThat(needy.finishedPerSecond(period)).isPositive();
    assertThat(others.refusedShare(period)).as("%s", others).isZero();
  }

  @Test
  void aSagaIsNotStartedWhileAShardThatItsSecondStepNeedsIsOutOfReach() {
    cutOffAShardAfter(4);
  }

  @Test
  void loadThatWasCutOffFromTheStartIsServedPromptlyOnItsReturn() {
    cutOffAShardAfter(0);
  }

  private static void cutOffAShardAfter(int calmSeconds) {
    Shop shop = new Shop(3, 1, 500, 1);
    shop.cluster.network().allowOvertaking();
    Shop.Stream needy = checkoutsOff(shop, 0, true).rate(50);
    Shop.Stream others = checkoutsOff(shop, 0, false).rate(50);
    shop.run(calmSeconds); // Charges are paced afterwards by the rate of these seconds.
    Network.Trap trap =
        shop.cluster
            .network()
            .trap(frame -> frame.kind() == Frames.Kind.PARCEL && frame.target() == 0);
    shop.run(5);
    Period down = shop.run(2);
    trap.open();
    shop.run(2);
    Period back = shop.run(1);
    shop.run(1);

    assertThat(needy.refusedShare(down)).isEqualTo(1);
    assertThat(others.p99(down)).isLessThan(100);
    assertThat(needy.p99(back)).as("%s", needy).isLessThan(100);
  }

  /** Checkouts that need nothing of that shard, except perhaps their wallets. */
  private static Shop.Stream checkoutsOff(Shop shop, int shard, boolean walletThere) {
    return shop.stream(
        id ->
            Shop.checkout(
                shop.keyWhere(id, other -> other != shard),
                shop.keyWhere("item", other -> other != shard),
                shop.keyWhere("customer", other -> (other == shard) == walletThere),
                false));
  }
}
