package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.simulation.Market.Card;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A declared limit, or a second address, takes no other protection from a service. */
@ParameterizedClass
@MethodSource("dev.skald.simulation.Market#seeds")
class AddedLimitsTest {
  private static final int RATE = 200;

  private final long seed;

  AddedLimitsTest(long seed) {
    this.seed = seed;
  }

  private Market warm(int inFlight) {
    return warm(0, inFlight);
  }

  private Market warm(int perSecond, int inFlight) {
    Market market = new Market(seed, 3, 3, Duration.ofMinutes(1), perSecond, inFlight);
    market.latencyMillis = 5;
    market.failingStatus = 503;
    market.rate = RATE;
    market.run(15);
    return market;
  }

  private static void assertAnOutageEndsWithNoSurge(Market market) {
    market.failingShare = 1;
    market.run(10);
    market.failingShare = 0;
    long healed = market.run(50);

    assertThat(market.peak(healed)).as("%s", market).isLessThanOrEqualTo(RATE * 3 / 2);
    assertThat(market.missedDeadlines()).as("%s", market).isZero();
    assertThat(market.p99(healed + 45_000, healed + 49_000)).as("%s", market).isLessThan(250);
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 1000})
  void aServiceWithALimitIsPacedAfterItsOutage(int inFlight) {
    assertAnOutageEndsWithNoSurge(warm(inFlight));
  }

  @Test
  void soIsOneWithADeclaredRate() {
    assertAnOutageEndsWithNoSurge(warm(10 * RATE, 0));
  }

  @Test
  void soIsOneWithASecondAddress() {
    Market market = warm(0);
    market.startAll("sale", Card.ABROAD, 30);
    market.run(5);

    assertAnOutageEndsWithNoSurge(market);
  }

  @Test
  void aServiceWithALimitIsPacedAfterAHostsDeath() {
    Market market = warm(1000);
    market.cluster.node(market.cluster.leaders().get(0).leader()).crash();
    long crash = market.run(15);

    assertThat(market.peak(crash)).as("%s", market).isLessThanOrEqualTo(RATE * 3 / 2);
    assertThat(market.missedDeadlines()).isZero();
  }

  @Test
  void loadThatGrowsWithinTheLimitIsServedAsItComes() {
    Market market = warm(1000);
    market.rate = 5 * RATE;
    long rose = market.run(6);

    assertThat(market.p99(rose, rose + 5000)).as("%s", market).isLessThan(250);
    assertThat(market.visits).noneMatch(visit -> visit.at >= rose && visit.refused);
  }
}
