package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What is accepted while a service is in trouble completes, and new sagas soon notice nothing. */
@ParameterizedClass
@MethodSource("dev.skald.simulation.Market#seeds")
class BrownOutTest {
  private static final int RATE = 400;

  private final long seed;

  BrownOutTest(long seed) {
    this.seed = seed;
  }

  private Market warm(int shards) {
    Market market = new Market(seed, 1, shards, Duration.ofSeconds(30), 0, 0);
    market.rate = RATE;
    market.run(10);
    return market;
  }

  private static long heal(Market market) {
    market.failingShare = 0;
    market.latencyMillis = 50;
    market.p99Millis = 0;
    market.callsAllowed = Integer.MAX_VALUE;
    return market.run(32);
  }

  private static void assertNearlyAllCompleted(Market market, long from, long to) {
    long accepted =
        market.visits.stream().filter(v -> v.at >= from && v.at < to && v.accepted).count();
    assertThat(market.missedDeadlines()).as("%s", market).isLessThanOrEqualTo(accepted / 100);
  }

  @ParameterizedTest
  @CsvSource({
    "0.4, 3000, 9000, 10, 15, 6",
    "0.4, 2000, 8000, 10, 40, 6",
    "0.1, 400, 3000, 0.4, 15, 6",
    "0, 15000, 0, 10, 12, 10",
    "1, 50, 0, 10, 20, 10"
  })
  void newSagasAreServedSoonAfterItsEnd(
      double failing, long median, long p99, double allowed, int seconds, int withinSeconds) {
    Market market = warm(1);
    market.failingShare = failing;
    market.latencyMillis = median;
    market.p99Millis = p99;
    market.callsAllowed = (int) (allowed * RATE);
    long began = market.run(seconds);
    long healed = heal(market);

    assertNearlyAllCompleted(market, began, healed);
    assertThat(market.peak(began)).as("%s", market).isLessThanOrEqualTo(RATE * 3 / 2);
    for (long from = healed + 1000L * withinSeconds; from < healed + 27_000; from += 4000) {
      assertThat(market.p99(from, from + 4000)).as("%s", market).isLessThan(150);
    }
  }

  /** The new leaders have not seen whom the last refused, nor that the service was failing. */
  @ParameterizedTest
  @CsvSource({"3, 3, 25, 2, 503", "3, 3, 25, 0, 500", "3, 9, 50, 2, 503", "1, 1, 25, 2, 503"})
  void aDeathLateInAnOutageCausesNoSurge(
      int nodes, int shards, int seconds, int secondsLeft, int status) {
    Market market = new Market(seed, nodes, shards, Duration.ofSeconds(30), 0, 0);
    market.rate = 150;
    market.run(10);
    market.failingShare = 1;
    market.failingStatus = status;
    long began = market.run(seconds - secondsLeft);
    market.cluster.node(0).crash();
    if (nodes == 1) {
      market.cluster.node(0).start();
    }
    market.cluster.nodes().stream().skip(1).forEach(node -> node.suspect(0));
    market.run(secondsLeft);
    long healed = heal(market);

    assertThat(market.peak(began)).as("%s", market).isLessThanOrEqualTo(2 * 150);
    assertThat(market.p99(healed + 25_000, healed + 29_000)).as("%s", market).isLessThan(150);
  }

  @Test
  void callsThatStillHangDoNotKeepAHealedServiceIdle() {
    Market market = warm(1);
    market.latencyMillis = 60_000;
    market.run(3);
    long healed = heal(market);

    assertThat(market.p99(healed + 2000, healed + 6000)).as("%s", market).isLessThan(150);
  }

  /** A rate that stayed at the first second's would leave the retries no room. */
  @Test
  void theRateOfAServiceWithAHangingTailIsLearntAsItsLoadClimbs() {
    Market market = new Market(seed, 1, 1, Duration.ofSeconds(30), 0, 0);
    market.tailMillis = 8000;
    market.failingShare = 0.1;
    for (int second = 1; second <= 5; second++) {
      market.rate = 40 * second;
      market.run(1);
    }
    market.run(10);
    market.cluster.node(0).pause();
    long paused = market.run(3);
    market.cluster.node(0).resume();
    market.run(25);

    assertThat(market.visits.stream().filter(visit -> visit.refused).count()).isZero();
    assertThat(market.missedDeadlines()).as("%s", market).isZero();
    assertThat(market.peak(paused)).as("%s", market).isLessThanOrEqualTo(2 * 200);
  }

  /** Its own share of the pace is too small, so the other shards must leave it theirs. */
  @Test
  void oneShardsBacklogHasTheRoomOfAllThatItsNodeLeads() {
    Market market = warm(4);
    market.latencyMillis = 15_000;
    long began = market.run(0.5);
    market.flood(0, 5000, 0.25);
    market.run(10);
    market.cluster.node(0).crash();
    market.cluster.node(0).start();
    long healed = heal(market);

    assertThat(market.flood).filteredOn(visit -> visit.accepted).hasSizeGreaterThan(4000);
    assertNearlyAllCompleted(market, began, healed);
    assertThat(market.peak(healed)).as("%s", market).isLessThanOrEqualTo(RATE * 3 / 2);
  }
}
