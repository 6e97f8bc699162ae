package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testkit.cluster.Network;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A shard whose queue of starts has begun to stand. */
class OverloadTest {
  /** More than its slow commits would take at a crowded batch's least share, but not all. */
  private static final int RATE = 2800;

  @Test
  void aShardWithSlowCommitsGetsOverABurst() {
    Market market = new Market(3, 1, Duration.ofSeconds(30), 0, 0);
    market.cluster.network().setWeather(new Network.Weather(0, 0, 1, 25));
    market.rate = RATE;
    market.run(2);
    long calm = market.run(1);
    long burst = market.now();
    market.flood(0, 500, 0.01);
    market.run(2);
    long later = market.run(1);
    long end = market.run(1);

    assertThat(market.p99(later, end)).as("%s", market).isLessThan(2 * market.p99(calm, burst));
    assertThat(market.flood).allMatch(visit -> visit.accepted);
  }
}
