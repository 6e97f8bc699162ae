package dev.skald.core.call.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
  /** The phase of a shard whose turns fall in the middle. */
  private static final double MIDDLE = 0.5;

  private static final int RATE = 5000;
  private static final int TICK_MILLIS = 20;

  private long now = 100_000;
  private boolean backlog = true;
  private Pacer pacer = afterAGapOf(0);

  @ParameterizedTest
  @CsvSource({
    "250, 0, 1.5",
    "1000, 6000, 1.5",
    "2900, 13600, 1.5",
    "6000, 14000, 2",
    "3600000, 60000, 2"
  })
  void aFaultsLengthSetsItsRecoveryAndCeiling(long gap, long recoveryMillis, double ceiling) {
    pacer = afterAGapOf(gap);

    assertThat(pacer.pace()).isBetween(0.92 * ceiling * RATE, ceiling * RATE);
    assertThat(recoverAt(RATE, () -> {})).isEqualTo(recoveryMillis);
  }

  @Test
  void aBurstEndsTheRecoveryFromAShortFaultButNotFromAnOutage() {
    pacer = afterAGapOf(1000);
    assertThat(recoverAt(3 * RATE, () -> {})).isBetween(500L, 700L);

    pacer = afterAGapOf(3000);
    assertThat(recoverAt(3 * RATE, () -> {})).isEqualTo(8000);
  }

  @Test
  void anOutageLastsUntilItsClientsAreBackButNotForEver() {
    pacer = afterAGapOf(3000);
    run(10_000, 0);
    assertThat(recoverAt(RATE, () -> {})).isEqualTo(28_000);

    pacer = afterAGapOf(3000);
    assertThat(recoverAt(RATE / 2, () -> {})).isLessThanOrEqualTo(90_000);
  }

  @Test
  void aRushDoesNotLengthenTheWaitForClientsThatStayAway() {
    pacer = afterAGapOf(5000);
    backlog = false;
    for (int i = 0; i < 100_000; i++) {
      pacer.arrived(0, now);
    }

    assertThat(recoverAt(0, () -> {})).isBetween(1L, 35_000L);
  }

  @Test
  void aServiceThatStaysSlowDoesNotKeepNewCallsPaced() {
    pacer = afterAGapOf(20_000);

    assertThat(recoverAt(0, () -> pacer.overdue(2 * RATE))).isBetween(30_000L, 90_000L);
  }

  @Test
  void aBacklogThatPacingMadeDoesNotProlongIt() {
    pacer = afterAGapOf(3000);
    long backlogBegan = now + 100;
    run(1000, 2 * RATE);

    assertThat(recoverAt(RATE, () -> pacer.refused(now - backlogBegan, false, now)))
        .isEqualTo(7000);
  }

  @Test
  void refusalsBehindAFaultsBacklogProlongItsRecoveryUntilABurst() {
    pacer = afterAGapOf(3000);
    long backlogBegan = now;
    Runnable refusal = () -> pacer.refused(now - backlogBegan, false, now);
    for (int second = 0; second < 10; second++) {
      refusal.run();
      run(1000, RATE);
    }

    assertThat(recoverAt(10 * RATE, refusal)).isBetween(4000L, 5000L);
  }

  @Test
  void aRecoveryEndsOnceNoCallHasWaitedForTenSeconds() {
    pacer = afterAGapOf(600_000);
    run(15_000, RATE);
    backlog = false;

    assertThat(recoverAt(RATE, () -> {})).isEqualTo(10_000);
  }

  @Test
  void aNextLeaderOnlyFinishesTheRecovery() {
    pacer = afterAGapOf(6000);
    run(10_000, RATE);
    pacer = new Pacer(pacer.state(now), 30, 1, MIDDLE, false, now);

    assertThat(pacer.pace()).isGreaterThan(1.8 * RATE);
    assertThat(recoverAt(RATE, () -> {})).isEqualTo(4000);
  }

  @Test
  void aShardThatStaysSilentPacesNoNewCallUntilItAnswers() {
    for (long silence = 0; silence <= 2000; silence += TICK_MILLIS) {
      pacer.silence(silence, now);
      run(TICK_MILLIS, RATE / 2);
      assertThat(pacer.recovering()).isFalse();
    }
    pacer.silence(0, now);

    assertThat(pacer.state(now)).isEqualTo(new Pacer.State(RATE, 10_000, false));
  }

  @Test
  void aLateCallIsHeldBackOnlyIfAFaultDelayedIt() {
    assertThat(pacer.arrived(5000, now)).as("new").isTrue();

    pacer = afterAGapOf(1000);
    run(20_000, RATE);
    assertThat(pacer.arrived(5000, now)).as("new").isTrue();
    assertThat(pacer.arrived(21_000, now)).as("new").isFalse();
  }

  @Test
  void aQuietShardsPaceIsAboveItsNormalRate() {
    for (int rate = 3; rate < 30; rate++) {
      pacer = new Pacer(new Pacer.State(rate, 0, false), 1000, 0.1, MIDDLE, false, now);
      assertThat(pacer.pace()).isGreaterThan(1.3 * rate);
    }
  }

  private Pacer afterAGapOf(long millis) {
    return new Pacer(new Pacer.State(RATE, 0, false), millis, 1, MIDDLE, false, now);
  }

  /** Gives the time for which the recovery goes on while calls come at that rate. */
  private long recoverAt(int rate, Runnable eachTick) {
    long from = now;
    while (pacer.recovering() && now - from < 600_000) {
      eachTick.run();
      run(TICK_MILLIS, rate);
    }
    return now - from;
  }

  private void run(long millis, int rate) {
    for (long end = now + millis; now < end; ) {
      now += TICK_MILLIS;
      for (int i = 0; i < rate * TICK_MILLIS / 1000; i++) {
        pacer.arrived(0, now);
      }
      pacer.tick(backlog, now);
    }
  }
}
