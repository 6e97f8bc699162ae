package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** A service is paced however thinly its calls are spread over the shards. */
@ParameterizedClass
@MethodSource("dev.skald.simulation.Market#seeds")
class QuietShardsTest {
  private static final int RATE = 48;

  private final long seed;

  QuietShardsTest(long seed) {
    this.seed = seed;
  }

  private Market warm(int rate) {
    Market market = new Market(seed, 3, 24, Duration.ofSeconds(30), 0, 0);
    market.rate = rate;
    market.run(30);
    return market;
  }

  private static long standStill(Market market, int seconds) {
    market.cluster.nodes().forEach(Node::pause);
    long began = market.run(seconds);
    market.cluster.nodes().forEach(Node::resume);
    return began;
  }

  private static void assertCatchesUpGently(Market market, long began) {
    market.run(30);
    long late = market.run(3);
    assertThat(market.peak(began)).as("%s", market).isLessThanOrEqualTo(2 * RATE);
    assertThat(market.missedDeadlines()).as("%s", market).isZero();
    assertThat(market.p99(late, late + 2000)).as("%s", market).isLessThan(100);
  }

  @Test
  void aStandstillCausesNoSurge() {
    Market market = warm(RATE);
    assertCatchesUpGently(market, standStill(market, 6));
  }

  @Test
  void newLeadersInheritTheRates() {
    Market market = warm(RATE);
    market.cluster.nodes().forEach(Node::crash);
    long began = market.run(5);
    market.cluster.nodes().forEach(Node::start);
    assertCatchesUpGently(market, began);
  }

  @Test
  void theServicesOwnOutageCausesNoSurge() {
    Market market = warm(RATE);
    market.failingShare = 1;
    long began = market.run(6);
    market.failingShare = 0;
    assertCatchesUpGently(market, began);
  }

  @Test
  void aServiceUnderTheLeastRateCatchesUpAfterItsOutage() {
    Market market = warm(20);
    market.failingShare = 1;
    market.run(19);
    market.failingShare = 0;
    market.run(30);
    assertThat(market.missedDeadlines()).as("%s", market).isLessThanOrEqualTo(3);
    assertThat(market.visits.stream().filter(visit -> visit.refused).count()).isLessThan(60);
  }

  @Test
  void aServiceThatIsHardlyCalledIsNotPaced() {
    Market market = warm(10);
    standStill(market, 6);
    market.rate = 300;
    market.run(3);
    long from = market.run(3);
    assertThat(market.p99(from, from + 2000)).as("%s", market).isLessThan(100);
  }

  @Test
  void aPacedServiceLosesNoSagaToAnOutageOfTwoThirdsOfTheirDeadline() {
    Market market = warm(36);
    market.failingShare = 1;
    market.run(20);
    market.failingShare = 0;
    market.run(30);

    assertThat(market.missedDeadlines()).as("%s", market).isZero();
  }
}
