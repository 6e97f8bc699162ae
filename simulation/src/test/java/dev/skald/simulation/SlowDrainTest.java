package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.simulation.Market.Card;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** A backlog in front of a service that has healed drains promptly, beside new sagas. */
@ParameterizedClass
@MethodSource("dev.skald.simulation.Market#seeds")
class SlowDrainTest {
  private static final int QUIET = 40;

  private final Market market;

  SlowDrainTest(long seed) {
    market = new Market(seed, 3, 3, Duration.ofSeconds(30), 0, 0);
  }

  @Test
  void theLoadFallsAwayWhileTheServiceTimesOut() {
    int usual = 500;
    market.rate = usual;
    market.run(6);
    market.latencyMillis = 15_000;
    market.run(5);
    market.startAll("loan", Card.GOOD, 5000);
    market.run(15);
    market.rate = 0;
    market.run(30);
    market.cluster.node(0).crash();
    market.cluster.node(0).start();
    market.run(10);
    market.latencyMillis = 50;
    long healed = market.run(25);
    int drained = market.calls.size();
    market.run(15);

    assertThat(market.calls.size() - drained).as("%s", market).isZero();
    assertThat(market.visits).allMatch(visit -> visit.over);
    assertThat(market.peak(healed)).as("%s", market).isLessThanOrEqualTo(2 * usual);
  }

  @Test
  void noSagaIsRefusedForTheDeadlineOfAStepThatHasSinceSucceeded() {
    market.shelves = true;
    market.rate = 600;
    market.run(10);
    market.failingShare = 0.3;
    market.latencyMillis = 3000;
    market.run(18);
    market.failingShare = 0;
    market.latencyMillis = 50;
    long healed = market.run(14);

    assertThat(market.visits).noneMatch(visit -> visit.at > healed + 2000 && visit.refused);
    assertThat(market.missedDeadlines()).isZero();
  }

  @Test
  void aBatchComesToAQuietServiceThatIsFailing() {
    market.rate = QUIET;
    market.run(10);
    market.failingShare = 1;
    market.run(25);
    market.startAll("loan", Card.GOOD, 8000);
    market.run(5);
    market.failingShare = 0;
    long healed = market.run(25);

    assertThat(market.calls.stream().filter(at -> at > healed).count())
        .as("%s", market)
        .isGreaterThan(8000 + 25 * QUIET * 3 / 4);
  }
}
