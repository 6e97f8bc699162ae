package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.simulation.Market.Card;
import dev.skald.testkit.cluster.Node;
import dev.skald.testsupport.OpenBug;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What protects a service after a fault soon gets out of the way of load that it can serve. */
@ParameterizedClass
@MethodSource("dev.skald.simulation.Market#seeds")
class SoundLoadTest {
  private final long seed;

  SoundLoadTest(long seed) {
    this.seed = seed;
  }

  private Market warm(int nodes, int shards, int rate) {
    Market market = new Market(seed, nodes, shards, Duration.ofSeconds(30), 0, 0);
    market.rate = rate;
    market.run(20);
    return market;
  }

  /** Gives the time at which the pause ended. */
  private static long pause(Market market, int seconds) {
    market.cluster.nodes().forEach(Node::pause);
    market.run(seconds);
    market.cluster.nodes().forEach(Node::resume);
    return market.now();
  }

  private static void hangDebits(Market market) {
    for (int i = 0; i < 300; i++) {
      market.startAll("debit", Card.GOOD, 1);
      market.run(0.015);
    }
  }

  /** No saga that came from that time on was refused or kept waiting, and none ever was late. */
  private static void assertServedFrom(Market market, long from) {
    assertServedFrom(market, from, market.run(1));
  }

  private static void assertServedFrom(Market market, long from, long to) {
    assertThat(market.visits.stream().filter(visit -> visit.at >= from && visit.refused).count())
        .as("refused %s", market)
        .isZero();
    assertThat(market.p99(from, to)).as("%s", market).isLessThan(250);
    assertThat(market.missedDeadlines()).as("missed their deadline %s", market).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 50})
  void hangingRetriesOfOneActionGetNoOtherActionsSagasRefused(int rate) {
    Market market = warm(1, 1, rate);
    long from = market.now();
    hangDebits(market);
    market.run(90);

    assertServedFrom(market, from);
  }

  /** Only a new call of its own action would open the window that those calls closed. */
  @Test
  void anActionThatFailedLongAgoGetsNoBurstUnderALimitRefused() {
    Market market = new Market(seed, 1, 1, Duration.ofSeconds(30), 200, 0);
    hangDebits(market);
    market.run(90);
    market.flood(0, 600, 1);
    market.drain();

    assertThat(market.flood).allMatch(visit -> visit.accepted && !visit.missedDeadline);
  }

  @Test
  void anActionThatHangsShouldLeaveAnotherItsPermits() {
    Market market = new Market(seed, 1, 1, Duration.ofSeconds(5), 0, 60);
    market.rate = 100;
    market.run(5);
    hangDebits(market);
    market.run(10);

    OpenBug.expect(
        "an action that hangs takes all of a limit in flight",
        () -> assertThat(market.missedDeadlines()).as("%s", market).isZero(),
        () -> assertThat(market.missedDeadlines()).as("%s", market).isGreaterThan(10));
  }

  @Test
  void demandGrowsWhileAnotherActionHangs() {
    Market market = warm(1, 1, 50);
    market.startAll("debit", Card.GOOD, 300);
    market.run(40);
    market.rate = 150;
    long rose = market.run(40);

    assertServedFrom(market, rose + 20_000);
  }

  @ParameterizedTest
  @CsvSource({
    "12, 60, 60",
    "12, 60, 90",
    "12, 40, 40",
    "36, 150, 150",
    "1, 100, 120",
    "1, 100, 145"
  })
  void steadyLoadIsServedAfterAPause(int shards, int rate, int rateAfter) {
    Market market = warm(1, shards, rate);
    long resumed = pause(market, 3);
    market.rate = rateAfter;
    market.run(60);

    assertServedFrom(market, resumed + 40_000);
  }

  @ParameterizedTest
  @CsvSource({"1, 200, 3", "1, 400, 5", "1, 60, 2", "6, 200, 3"})
  void batchesThatBeginAfterAPauseAreServed(int shards, int batch, int everySeconds) {
    Market market = warm(1, shards, 40);
    long resumed = pause(market, 3);
    while (market.now() < resumed + 60_000) {
      market.batch(batch);
      market.run(everySeconds);
    }

    assertServedFrom(market, resumed + 30_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void batchesThatWereNormalBeforeAPauseAreServed(int rate) {
    Market market = warm(1, 1, rate);
    long resumed = 0;
    for (int i = 0; i < 30; i++) {
      resumed = i == 10 ? pause(market, 3) : resumed;
      market.batch(200);
      market.run(3);
    }

    assertServedFrom(market, resumed + 25_000);
  }

  @Test
  void batchesTenSecondsApartAreServedThroughAPause() {
    assertBatchesAreServedThroughAPause(10);
  }

  @Test
  void batchesTwentySecondsApartAreServedThroughAPause() {
    assertBatchesAreServedThroughAPause(20);
  }

  private void assertBatchesAreServedThroughAPause(int everySeconds) {
    Market market = warm(1, 1, 40);
    long resumed = 0;
    for (int i = 0; i < 8; i++) {
      resumed = i == 4 ? pause(market, 3) : resumed;
      market.batch(40 * everySeconds);
      market.run(i == 4 ? everySeconds - 3 : everySeconds);
    }

    long from = resumed + 12_000;
    assertThat(market.visits.stream().filter(visit -> visit.at >= from && visit.refused).count())
        .as("refused %s", market)
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"3000, 0, 600, 0", "7000, 0, 600, 0", "2000, 10, 0, 160"})
  void aSlowTailIsNoFaultThoughLullsAndBurstsFollow(int tailMillis, int lull, int batch, int rush) {
    Market market = warm(1, 1, 40);
    market.tailMillis = tailMillis;
    long from = market.now();
    for (int i = 0; i < 4; i++) {
      market.rate = 40;
      market.run(12);
      market.rate = lull;
      market.run(4);
      market.batch(batch);
      market.rate = rush;
      market.run(6);
    }
    market.run(10);

    assertServedFrom(market, from, market.now() - 10_000);
  }

  @Test
  void demandThatKeepsGrowingAfterAPauseIsServed() {
    Market market = warm(1, 3, 60);
    long resumed = pause(market, 3);
    for (int i = 0; i < 60; i++) {
      market.rate *= 1.03;
      market.run(1);
    }

    assertServedFrom(market, resumed + 35_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 300})
  void aRollingRestartRefusesNothing(int rate) {
    Market market = warm(3, 12, rate);
    long began = market.now();
    for (Node node : market.cluster.nodes()) {
      node.crash();
      market.run(3);
      node.start();
      market.run(6);
    }
    long rolled = market.run(35);

    assertThat(market.visits).noneMatch(visit -> visit.at >= began && visit.refused);
    assertServedFrom(market, rolled + 25_000);
  }

  /** As when the burst itself leaves the nodes short of CPU. */
  @Test
  void aBurstIsNotHeldToTheEarlierRateByStallsDuringIt() {
    Market market = new Market(seed, 3, 3, Duration.ofSeconds(30), 0, 0);
    market.cluster.network().keepOrder();
    market.shelves = true;
    market.rate = 100;
    market.run(10);
    market.rate = 500;
    long burst = market.run(2);
    for (int i = 0; i < 6; i++) {
      market.cluster.node(i % 3).pause();
      market.run(0.5);
      market.cluster.node(i % 3).resume();
      market.run(0.5);
    }
    market.rate = 0;
    long ended = market.run(4);

    assertThat(market.p99(burst, ended)).as("%s", market).isLessThan(4000);
  }

  @Test
  void aBurstIsServedOnceARecoveryHasRunItsTime() {
    assertABurstIsServedAfterARecovery(market -> {});
  }

  @Test
  void aHandOverDoesNotBeginARecoveryAgain() {
    assertABurstIsServedAfterARecovery(
        market -> market.cluster.node(market.cluster.leaders().get(0).leader()).host().retire());
  }

  private void assertABurstIsServedAfterARecovery(Consumer<Market> nearItsEnd) {
    Market market = warm(3, 1, 100);
    pause(market, 3);
    market.run(17);
    nearItsEnd.accept(market);
    market.run(8);
    market.rate = 400;
    long burst = market.run(3);
    market.rate = 100;
    market.run(20);

    assertServedFrom(market, burst);
  }

  @ParameterizedTest
  @CsvSource({"60, 5", "200, 20"})
  void loadIsServedAfterTheWholeClusterRestarts(int rate, int downSeconds) {
    Market market = warm(3, 12, rate);
    market.cluster.nodes().forEach(Node::crash);
    market.run(downSeconds);
    market.cluster.nodes().forEach(Node::start);
    long started = market.run(90);

    assertServedFrom(market, started + 70_000);
  }
}
