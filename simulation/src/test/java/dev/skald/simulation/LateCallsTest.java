package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sales ask one service, and then charge at another, which must not feel the first's troubles. */
@ParameterizedClass
@MethodSource("dev.skald.simulation.Market#seeds")
class LateCallsTest {
  private final long seed;

  LateCallsTest(long seed) {
    this.seed = seed;
  }

  private Market warm(int nodes, int shards, int rate) {
    Market market = new Market(seed, nodes, shards, Duration.ofSeconds(30), 0, 0);
    market.type = "screened";
    market.rate = rate;
    market.run(10);
    return market;
  }

  /** Gives the time at which the first service answers all that it holds. */
  private static long stall(Market market, long millis) {
    long end = market.now() + millis;
    market.screenMillis = () -> Math.max(20, end - market.now());
    return end;
  }

  private static void assertAllWereServed(Market market, long from) {
    assertThat(market.missedDeadlines()).as("%s", market).isZero();
    assertThat(market.visits.stream().filter(visit -> visit.at >= from && visit.refused).count())
        .as("refused %s", market)
        .isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 100, 8000, 2", "3, 3, 300, 8000, 2", "3, 6, 300, 2000, 1.5"})
  void oneServicesStallIsNoSurgeAtTheNext(
      int nodes, int shards, int rate, int stallMillis, double ceiling) {
    Market market = warm(nodes, shards, rate);
    long end = stall(market, stallMillis);
    long began = market.run(30);

    assertThat(market.peak(began)).as("%s", market).isLessThanOrEqualTo((int) (ceiling * rate));
    assertThat(market.p99(end + 1000, began + 29_000)).as("%s", market).isLessThan(250);
    assertAllWereServed(market, began);
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 60, 8000", "3, 6, 300, 2000", "3, 3, 100, 900"})
  void noCallIsHeldPastItsStepsOwnLimit(int nodes, int shards, int rate, int stallMillis) {
    Market market = warm(nodes, shards, rate);
    market.type = "hasty";
    market.run(2);
    stall(market, stallMillis);
    market.run(25);

    assertThat(market.missedDeadlines()).as("%s", market).isZero();
  }

  /**
   * The rush after the takeover is in the rate at which the calls arose, and raises the ceiling.
   */
  @Test
  void ifAHostDiesMeanwhileTheNextGetsUnderThreeTimesItsRate() {
    Market market = warm(3, 6, 300);
    stall(market, 6000);
    long began = market.run(3);
    market.cluster.node(market.cluster.leaders().get(0).leader()).crash();
    market.run(20);

    assertThat(market.peak(began)).as("%s", market).isLessThan(900);
    assertThat(market.missedDeadlines()).as("%s", market).isZero();
  }

  @Test
  void loadThatGrowsAndSlowsTheFirstServiceIsServedAtItsNewRate() {
    Market market = warm(3, 6, 200);
    market.rate = 800;
    market.screenMillis = () -> 2000;
    long rose = market.run(15);

    assertThat(market.p99(rose, rose + 11_000)).as("%s", market).isLessThan(2600);
    assertAllWereServed(market, rose);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 200})
  void aSlowTailAtTheFirstServiceAddsLittleWhileLoadComesAndGoes(int rate) {
    Market market = warm(3, 6, rate);
    RandomGenerator random = market.cluster.newRandom();
    market.screenMillis = () -> random.nextInt(7) == 0 ? 3000 : 20;
    long from = market.now();
    for (double factor : new double[] {1, 4, 0, 4, 0.2, 1}) {
      market.rate = factor * rate;
      market.run(4);
    }

    assertThat(market.p99(from, market.run(5))).as("%s", market).isLessThan(4000);
    assertAllWereServed(market, from);
  }
}
