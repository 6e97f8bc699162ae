package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read that sales can do without fails or hangs, while its service still takes their charges. */
@ParameterizedClass
@MethodSource("dev.skald.simulation.Market#seeds")
class OptionalReadsTest {
  private final long seed;

  OptionalReadsTest(long seed) {
    this.seed = seed;
  }

  @ParameterizedTest
  @ValueSource(ints = {503, 0})
  void itCostsASaleOnlyItsOwnTime(int status) {
    Market market = new Market(seed, 1, 1, Duration.ofSeconds(5), 0, 0);
    market.type = "vetted";
    market.rate = 150;
    market.run(10);
    market.historyStatus = status;
    long began = market.run(25);

    assertThat(market.visits.stream().filter(visit -> visit.refused).count())
        .as("refused %s", market)
        .isZero();
    assertThat(market.missedDeadlines()).as("%s", market).isZero();
    assertThat(market.p99(began, began + 20_000)).as("%s", market).isLessThan(1500);
  }

  /** Other sagas may wait for the same read, so those that were cut short must not close it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void readsThatOutlastTheirSagasAreStillSent(int inFlight) {
    Market market = new Market(seed, 1, 1, Duration.ofSeconds(5), 0, inFlight);
    market.type = "vetted";
    market.rate = 150;
    market.run(5);
    market.historyMillis = 1500;
    market.run(15);
    int before = market.histories;
    market.run(4);

    assertThat(market.histories - before).isGreaterThan(4 * 150 * 3 / 4);
  }

  /** They need 25 permits while they are wanted, and would take 200 until their time-outs. */
  @Test
  void readsThatHangGiveUpTheirPermitsWithTheirSagas() {
    Market market = new Market(seed, 1, 1, Duration.ofSeconds(5), 0, 60);
    market.type = "vetted";
    market.rate = 20;
    market.run(10);
    market.historyStatus = 0;
    long began = market.run(25);

    assertThat(market.missedDeadlines()).as("%s", market).isZero();
    assertThat(market.p99(began, began + 20_000)).as("%s", market).isLessThan(1500);
  }

  /** They would need 190 permits while they are wanted, and the charges need 8. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 6", "3, 9"})
  void readsThatHangLeaveTheChargesTheirPermits(int nodes, int shards) {
    Market market = new Market(seed, nodes, shards, Duration.ofSeconds(5), 0, 60);
    market.type = "vetted";
    market.rate = 150;
    market.run(5);
    market.historyStatus = 0;
    long began = market.run(15);
    market.historyStatus = 200;
    long healed = market.run(6);

    assertThat(market.visits.stream().filter(visit -> visit.refused).count())
        .as("refused %s", market)
        .isZero();
    assertThat(market.missedDeadlines()).as("%s", market).isZero();
    assertThat(market.p99(began + 2000, healed)).as("%s", market).isLessThan(1500);
    assertThat(market.p99(healed + 3000, healed + 5000)).as("%s", market).isLessThan(150);
  }
}
