package dev.skald.core.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SlownessTest {
  private final Slowness slowness = new Slowness(0);
  private long now;
  private boolean compared = true;

  @Test
  void aHostThatIsQuickOnlyWhileIdleIsTriedEverLessOften() {
    for (long probation = 3000; probation < 200_000; probation *= 2) {
      assertThat(timeUntil(true)).isEqualTo(1200);
      assertThat(timeUntil(false)).isEqualTo(probation);
    }
    pass(false, 120_000);
    timeUntil(true);
    assertThat(timeUntil(false)).isEqualTo(3000);
  }

  @Test
  void shortSpellsDoNotAddUp() {
    for (int spell = 0; spell < 100; spell++) {
      assertThat(pass(true, 1000)).isFalse();
      pass(false, 1000);
    }
  }

  @Test
  void aSlowHostThatKeepsUpOnlyInSpellsStaysSlow() {
    timeUntil(true);
    for (int spell = 0; spell < 100; spell++) {
      assertThat(pass(false, 2000)).isTrue();
      pass(true, 200);
    }
  }

  @Test
  void aSlowHostDoesNotRecoverMerelyBecauseAPeerRestarts() {
    timeUntil(true);
    compared = false;
    assertThat(timeUntil(false)).isEqualTo(30_000);
  }

  private long timeUntil(boolean slow) {
    long from = now;
    while (pass(slow, 20) != slow) {
      assertThat(now - from).isLessThan(1_000_000);
    }
    return now - from;
  }

  private boolean pass(boolean lagging, long millis) {
    boolean slow = false;
    for (long left = millis; left > 0; left -= 20) {
      now += 20;
      slow = slowness.update(lagging, compared, now);
    }
    return slow;
  }
}
