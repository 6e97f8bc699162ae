package dev.skald.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The retry budget. The simulation's PacingTest covers the rest, with whole sagas. */
class PacerTest {
  private static final int NORMAL = 400;
  private static final int SECONDS = 10;

  private final Pacer pacer = new Pacer(1, 0, NORMAL, 0);

  @Test
  void retriesThatFailGetAQuarterOfTheNormalRateAndATrickle() {
    assertThat(retriesASecond(false)).isBetween(NORMAL / 5, NORMAL / 4 + 5);
  }

  @Test
  void retriesThatSucceedCostNothing() {
    assertThat(retriesASecond(true)).isBetween(NORMAL, NORMAL * 3 / 2);
  }

  /** With a backlog of them that never ends. */
  private int retriesASecond(boolean settled) {
    int made = 0;
    for (long now = 0; now < 1000 * SECONDS; now += 10) {
      pacer.advance(now, 0);
      pacer.trouble(now);
      for (; pacer.room(Pacer.Kind.RETRY, false) > 0; made++) {
        pacer.began(true);
        pacer.launched(now);
        pacer.ended(true, settled);
      }
    }
    return made / SECONDS;
  }
}
