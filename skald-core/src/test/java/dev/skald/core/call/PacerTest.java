package dev.skald.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacerTest {
  private long now;
  private long backlogMillis = 1000;

  /** Runs one second in which {@code demand} new calls come and up to {@code wanted} try to go. */
  private int second(Pacer pacer, int demand, int wanted, boolean retries) {
    int made = 0;
    for (int step = 0; step < 100; step++) {
      now += 10;
      for (int i = 0; i < demand / 100; i++) {
        pacer.asked();
      }
      pacer.refill(now, backlogMillis);
      while (made < wanted * (step + 1) / 100 && pacer.take(retries)) {
        made++;
        if (!retries) {
          pacer.ended(false, true);
        }
      }
    }
    return made;
  }

  @Test
  void anOrdinaryBurstIsNotHeldBack() {
    assertThat(second(new Pacer(0, 100, now), 10_000, 10_000, false)).isEqualTo(10_000);
  }

  @Test
  void afterTroubleABacklogGoesAtLittleOverTheNormalRateForAsLongAsItLasts() {
    Pacer pacer = new Pacer(0, 1000, now);
    pacer.trouble(now);
    for (int i = 0; i < 20; i++) {
      assertThat(second(pacer, i == 1 ? 3000 : 1000, 100_000, false)).isBetween(1300, 1450);
    }
    backlogMillis = 0;
    second(pacer, 1000, 1000, false);
    assertThat(pacer.recovering()).isFalse();
  }

  @Test
  void aConfiguredLimitHoldsEvenIfItIsUnderOneASecond() {
    Pacer pacer = new Pacer(0.25, 0, now);
    assertThat(IntStream.range(0, 41).map(i -> second(pacer, 0, 100, false)).sum()).isEqualTo(10);
  }

  @Test
  void failingRetriesKeepToTheirBudget() {
    Pacer pacer = new Pacer(0, 1000, now);
    second(pacer, 1000, 100_000, true);
    assertThat(second(pacer, 1000, 100_000, true)).isBetween(195, 210);
  }

  @Test
  void anOutageDoesNotPassForTheNormalRate() {
    Pacer pacer = new Pacer(0, 1000, now);
    pacer.trouble(now);
    for (int i = 0; i < 12; i++) {
      second(pacer, 0, 0, false);
    }
    pacer.trouble(now);
    assertThat(second(pacer, 1000, 100_000, false)).isGreaterThan(1000);
  }

  @Test
  void aBacklogThatBuildsDoesNotRaiseTheNormalRate() {
    Pacer pacer = new Pacer(0, 1000, now);
    for (int i = 0; i < 10; i++) {
      second(pacer, 30_000, 100, false);
    }
    pacer.trouble(now);
    assertThat(second(pacer, 1000, 100_000, false)).isLessThan(1450);
  }

  @Test
  void loadThatRisesDuringARecoveryIsServedWithinSeconds() {
    Pacer pacer = new Pacer(0, 0, now);
    pacer.trouble(now);
    for (int i = 0; i < 6; i++) {
      second(pacer, 1000, 100_000, false);
    }
    assertThat(second(pacer, 1000, 100_000, false)).isBetween(1300, 1450);
  }

  @Test
  void neitherAnEarlierBurstNorRetriesBehindAnOldBacklogRaiseIt() {
    Pacer pacer = new Pacer(0, 1000, now);
    for (int i = 0; i < 8; i++) {
      second(pacer, i < 4 ? 4000 : 1000, 4000, false);
    }
    pacer.trouble(now);
    backlogMillis = 10_000;
    for (int i = 0; i < 30; i++) {
      assertThat(second(pacer, 5000, 100_000, false)).isBetween(1300, 1450);
    }
  }
}
