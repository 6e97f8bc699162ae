package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostDeathTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 450})
  void underOneInAHundredMissTheirDeadlinesThoughTheProviderIsSlow(int limit) {
    HostDeath.Outcome outcome = new HostDeath(3, 1, 300, limit).run(line -> {});

    assertThat(outcome.inFlightAtDeath()).isGreaterThan(3400);
    assertThat(outcome.refused()).isLessThan(outcome.accepted() / 5);
    assertThat(outcome.late()).isLessThan(outcome.accepted() / 100);
  }
}
