package dev.skald.core.environment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.scheduler.Load;
import org.junit.jupiter.api.Test;

class ClaimPacerTest {
  private final ClaimPacer pacer = new ClaimPacer();

  @Test
  void aSlowCheckpointDoesNotUseUpTheProofAfterAClaim() {
    Load half = new Load(0.5, 0);
    assertThat(pacer.mayClaim(half, 0, 0)).isTrue();
    pacer.restartProof(2000);

    assertThat(pacer.mayClaim(half, 1, 3699)).isFalse();
    assertThat(pacer.mayClaim(half, 1, 3700)).isTrue();
  }

  @Test
  void eachSetbackDoublesTheRest() {
    long now = 0;
    for (long rest = 2000; rest < 100_000; rest *= 2) {
      assertThat(pacer.setbackUnlessWithin(1000, now)).isTrue();
      assertThat(pacer.setbackUnlessWithin(1000, now + 999)).isFalse();
      now += rest;
      assertThat(pacer.mayClaim(Load.IDLE, 1, now - 1)).isFalse();
      assertThat(pacer.mayClaim(Load.IDLE, 1, now)).isTrue();
    }
  }

  @Test
  void aSecondVerdictIsHeldAgainstAHostForTenMinutes() {
    beSlow(0, 3000);
    assertThat(pacer.unreliable(3000)).isFalse();

    beSlow(300_000, 303_000);
    assertThat(pacer.unreliable(902_000)).isTrue();
    assertThat(pacer.unreliable(903_000)).isFalse();
  }

  private void beSlow(long from, long until) {
    pacer.setSlow(true, from);
    pacer.setSlow(true, until);
    pacer.setSlow(false, until);
  }
}
