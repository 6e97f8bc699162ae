package dev.skald.core.environment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RejoinPacerTest {
  @Test
  void aSlowCheckpointDoesNotUseUpTheGapAfterTheFirstClaim() {
    RejoinPacer pacer = new RejoinPacer();
    for (long start : new long[] {0, 60_000}) {
      assertThat(pacer.mayClaim(start)).isTrue();
      pacer.claimed(start + 2000);

      assertThat(pacer.mayClaim(start + 4999)).isFalse();
      assertThat(pacer.mayClaim(start + 5000)).isTrue();
      pacer.startOver();
    }
  }
}
