package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.simulation.Market.Card;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that fail, sleep or queue hold up no others, and the window follows the service. */
@ParameterizedClass
@MethodSource("dev.skald.simulation.Market#seeds")
class TroubledCallsTest {
  private static final Duration DEADLINE = Duration.ofSeconds(30);

  private final long seed;

  TroubledCallsTest(long seed) {
    this.seed = seed;
  }

  private Market warm(int rate, int maxPerSecond, int maxInFlight) {
    Market market = new Market(seed, 3, 9, DEADLINE, maxPerSecond, maxInFlight);
    market.rate = rate;
    market.run(5);
    return market;
  }

  /** From 10 s after the trouble began, other sagas take under 100 ms more than the provider. */
  private static void assertOthersAreServed(Market market) {
    market.run(10);
    long from = market.run(8);
    long to = market.run(1);
    assertThat(market.p99(from, to)).as("%s", market).isLessThan(100);
  }

  @ParameterizedTest
  @CsvSource({"BUGGY, 1000, 300, 0, 0", "BUGGY, 1000, 40, 100, 24", "THROTTLED, 88, 40, 100, 24"})
  void callsThatAlwaysFailOrSleepHoldUpNoOthers(
      Card card, int calls, int rate, int maxPerSecond, int maxInFlight) {
    Market market = warm(rate, maxPerSecond, maxInFlight);
    market.startAll("loan", card, calls);

    assertOthersAreServed(market);
    assertThat(market.stalled()).contains(card == Card.BUGGY ? "a bug" : "answered 429");
  }

  @ParameterizedTest
  @CsvSource({"1, 100, 0", "60000, 100, 0", "1, 40, 24"})
  void refundsThatAllFailHoldUpNoCharges(long failAfterMillis, int rate, int maxInFlight) {
    Market market = warm(rate, 0, maxInFlight);
    List<String> loans = market.startAll("loan", Card.RETURNED, 1500);
    market.run(8);
    market.refundsFailAfterMillis = failAfterMillis;
    loans.forEach(id -> market.persist(Request.cancel("loan", id)));

    assertOthersAreServed(market);
    market.run(20);
    assertThat(market.stalled()).contains("undo of charge");

    market.refundsFailAfterMillis = 0;
    market.rate = 0;
    market.run(80);
    assertThat(market.refunds).as("%s", market).isGreaterThanOrEqualTo(loans.size());
    assertThat(market.stalled()).doesNotContain("undo");
  }

  @Test
  void aQueueOfRefundsUnderALimitLeavesItsRoomToPurchases() {
    Market market = new Market(seed, 3, 9, DEADLINE, 500, 0);
    List<String> loans = market.startAll("loan", Card.RETURNED, 8000);
    market.run(22);
    market.rate = 200;
    loans.forEach(id -> market.persist(Request.cancel("loan", id)));

    assertOthersAreServed(market);
    assertThat(market.visits).noneMatch(visit -> visit.refused);
    assertThat(market.refunds).isBetween(3000, loans.size() - 1);
    assertThat(market.peak(0)).isLessThanOrEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.6, 0.9, 1})
  void failedRetriesAddAtMostAQuarterOfTheNormalRateAndATrickle(double failingShare) {
    Market market = new Market(seed, 1, 1, DEADLINE, 0, 0);
    market.rate = 333;
    market.run(5);
    market.failingShare = failingShare;
    long began = market.run(20);

    for (long from = began; from <= began + 10_000; from += 1000) {
      long start = from;
      assertThat(
              market.failedRetries.stream()
                  .filter(at -> at >= start && at < start + 10_000)
                  .count())
          .as("%s", market)
          .isBetween(1L, 11 * (333 / 4 + 5L));
    }
  }

  @Test
  void oneShardMayHaveThousandsOfCallsInFlight() {
    Market market = new Market(seed, 1, 1, DEADLINE, 0, 0);
    market.latencyMillis = 1500;
    market.rate = 2000;
    market.run(8);
    long from = market.run(1);
    long to = market.run(2);

    assertThat(market.mostInFlight).isGreaterThan(2900);
    assertThat(market.p99(from, to)).as("%s", market).isLessThan(100);
  }

  @Test
  void aBurstOfCallsWithNoFaultIsNotPacedThoughItMustWaitForTheWindow() {
    Market market = new Market(seed, 1, 1, DEADLINE, 0, 0);
    market.latencyMillis = 300;
    market.rate = 50;
    market.run(6);
    market.flood(0, 6000, 0.2);
    market.run(3);

    assertThat(market.flood).allMatch(visit -> visit.over && visit.wait < 3000);
  }

  @Test
  void aServiceThatPushesBackIsSentLittleMoreThanItTakes() {
    Market market = new Market(seed, 1, 1, DEADLINE, 0, 0);
    market.capacity = 10; // 200 calls a second.
    market.rate = 600;
    market.run(20);
    long from = market.run(40);

    assertThat(market.calls.stream().filter(at -> at >= from).count())
        .as("%s", market)
        .isBetween(40 * 150L, 40 * 300L);
    assertThat(market.visits.stream().filter(visit -> visit.missedDeadline).count())
        .isLessThan(market.visits.stream().filter(visit -> visit.accepted).count() / 20);
  }

  @Test
  void afterAWholeOutageTheProviderSeesUnderTwiceItsRateAndThenAllLastingDemand() {
    Market market = warm(100, 0, 0);
    market.run(3);
    market.cluster.nodes().forEach(Node::losePower);
    market.run(5);
    market.cluster.nodes().forEach(Node::start);
    market.rate = 1000;
    long back = market.run(10);
    assertThat(market.peak(back)).as("%s", market).isLessThanOrEqualTo(200);

    market.run(5);
    assertOthersAreServed(market);
    assertThat(market.visits).noneMatch(visit -> visit.missedDeadline);
  }
}
