package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.simulation.check.FinalState;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The audit gives a shard a second minute to come to rest only while its saved pace changes. */
class RestingTest {
  @Test
  void aShardThatKeepsWritingWithNoPaceIsCaughtInAMinute() {
    Market market = new Market(1, 3, 3, Duration.ofSeconds(30), 0, 0);
    market.rate = 15; // Too few calls to be paced.
    market.run(1);
    long began = market.now();

    assertThatThrownBy(() -> FinalState.awaitCheckpoints(market.cluster))
        .hasMessageContaining("never come to rest");
    assertThat(market.now() - began).isBetween(60_000L, 61_000L);
  }
}
