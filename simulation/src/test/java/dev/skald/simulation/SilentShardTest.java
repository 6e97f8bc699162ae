package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.catalog.Address;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** In a large cluster some host is always stalling, and that must not pace all the others. */
class SilentShardTest {
  private static final int POPULAR = 0;
  private static final int BYSTANDER = 1;
  private static final int STALLING = 2;

  private final Market market = new Market(1, 3, 3, Duration.ofSeconds(30), 0, 0);

  @Test
  void loadCanGrowWhileAShardThatFewSagasNeedKeepsStalling() {
    sell(2, 3000);
    Node stalling = market.cluster.node(STALLING);
    for (int stall = 1; stall <= 6; stall++) {
      market.floodShelves(STALLING, 4);
      stalling.pause();
      sell(3 + 3 * stall, 320);
      stalling.resume();
      sell(3 + 3 * stall, 180);
    }
    market.drain();

    assertThat(market.flood)
        .filteredOn(
            visit ->
                market.cluster.topology().ordinalOf(new Address("pick", visit.id).hash())
                    == BYSTANDER)
        .hasSizeGreaterThan(1000)
        .extracting(visit -> visit.wait)
        .allMatch(wait -> wait < 450);
  }

  private void sell(int everyTenMillis, int millis) {
    for (int passed = 0; passed < millis; passed += 10) {
      market.floodShelves(POPULAR, everyTenMillis);
      market.time.runFor(10);
    }
  }
}
