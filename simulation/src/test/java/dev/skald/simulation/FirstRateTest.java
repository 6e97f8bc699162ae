package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A cluster learns a service's normal rate though it has never had a calm second. */
class FirstRateTest {
  private static final int RATE = 300;

  @ParameterizedTest
  @MethodSource("dev.skald.simulation.Market#seeds")
  void aPowerCutFollowsARushAndEndlessPauses(long seed) {
    Market market = new Market(seed, 3, 3, Duration.ofSeconds(30), 0, 0);
    market.shelves = true;
    market.rate = RATE;
    market.unreachableUntil = market.now() + 1000;
    market.run(2.5);
    for (int second = 0; second < 14; second++) {
      market.cluster.node(second % 3).pause();
      market.run(0.4);
      market.cluster.node(second % 3).resume();
      market.run(0.6);
    }
    market.cluster.nodes().forEach(Node::losePower);
    market.run(4);
    market.cluster.nodes().forEach(Node::start);
    long started = market.run(12);

    assertThat(market.peak(started)).as("%s", market).isBetween(RATE * 3 / 2, 2 * RATE);
  }
}
