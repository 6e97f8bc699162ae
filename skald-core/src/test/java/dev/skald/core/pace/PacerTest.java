package dev.skald.core.pace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
  private static final int RATE = 5000;
  private static final int TICK_MILLIS = 20;

  private long now = -100_000;
  private boolean backlog;
  private int overdue;
  private long silence;
  private Pacer pacer = afterAGapOf(0);

  @ParameterizedTest
  @CsvSource({
    "250, 0, 1.5",
    "1000, 6000, 1.5",
    "2900, 10000, 1.5",
    "6000, 10000, 2",
    "3600000, 10000, 2"
  })
  void aFaultsLengthSetsItsRecoveryAndCeiling(long gap, long recoveryMillis, double ceiling) {
    pacer = afterAGapOf(gap);

    assertThat(pacer.pace()).isBetween(0.92 * ceiling * RATE, ceiling * RATE);
    assertThat(recoverAt(RATE)).isEqualTo(recoveryMillis);
  }

  @Test
  void aBurstEndsTheRecoveryFromAShortFaultAtOnceAndFromAnOutageLater() {
    backlog = true;
    pacer = afterAGapOf(1000);
    assertThat(recoverAt(3 * RATE)).isBetween(500L, 700L);

    pacer = afterAGapOf(3000);
    assertThat(recoverAt(3 * RATE)).isEqualTo(8000);
  }

  @Test
  void anOutageLastsUntilItsClientsAreBackButNotForEver() {
    pacer = afterAGapOf(3000);
    run(15_000, 0);
    assertThat(recoverAt(RATE)).isEqualTo(10_000);

    pacer = afterAGapOf(3000);
    assertThat(recoverAt(RATE / 2)).isBetween(30_000L, 40_000L);
  }

  @Test
  void aServiceThatStaysSlowDoesNotKeepNewCallsPaced() {
    pacer = afterAGapOf(20_000);
    overdue = 2 * RATE;

    assertThat(recoverAt(0)).isBetween(10_000L, 40_000L);
  }

  @Test
  void aRecoveryOutlastsItsFaultsBacklogButNoLaterOne() {
    pacer = afterAGapOf(1000);
    backlog = true;
    run(20_000, RATE);
    backlog = false;
    run(1000, RATE);
    backlog = true;

    assertThat(recoverAt(RATE)).isEqualTo(3000);
  }

  @Test
  void aNextLeaderOnlyFinishesTheRecovery() {
    pacer = afterAGapOf(3000);
    run(6000, RATE);
    handOver();

    assertThat(pacer.pace()).isGreaterThan(1.8 * RATE);
    assertThat(recoverAt(RATE)).isEqualTo(4000);
  }

  @Test
  void aNextLeaderAwaitsTheClientsThatAreStillAway() {
    pacer = afterAGapOf(3000);
    run(1000, 0);
    handOver();
    run(15_000, 0);

    assertThat(pacer.recovering()).isTrue();
  }

  @Test
  void aShardThatStaysSilentPacesNoNewCallUntilItAnswers() {
    for (silence = TICK_MILLIS; silence <= 2000; silence += TICK_MILLIS) {
      run(TICK_MILLIS, RATE / 2);
      assertThat(pacer.recovering()).isFalse();
    }
    silence = 0;
    run(TICK_MILLIS, RATE);

    assertThat(pacer.state(0, now)).isEqualTo(new Pacer.State(RATE, 10_000, false));
  }

  @Test
  void aFirstRateIsLearntThoughOtherShardsAreOftenSlowToAnswer() {
    pacer = new Pacer(newPace(), Pacer.State.NONE, 0, 1, now);
    for (int second = 0; second < 2; second++) {
      silence = 300;
      run(100, RATE);
      silence = 0;
      run(900, RATE);
    }

    assertThat(pacer.state(0, now).normalRate()).isEqualTo(RATE);
  }

  @Test
  void aRateThatDemandHasShownTooLowIsNotReturnedToWhileTheServiceIsSlow() {
    backlog = true;
    overdue = 2 * RATE;
    for (int fault = 0; fault < 10; fault++) {
      pacer.heldUp(300, now);
      run(2000, 3 * RATE);
    }

    assertThat(pacer.pace()).isGreaterThan(3 * RATE);
  }

  @Test
  void aFirstRateThatWasLearntFromARushIsCorrectedThoughNoSecondIsCalm() {
    pacer = new Pacer(newPace(), Pacer.State.NONE, 0, 1, now);
    run(2000, RATE * 13 / 10);
    for (int second = 0; second < 25; second++) {
      silence = 300;
      run(100, RATE);
      silence = 0;
      run(900, RATE);
    }
    pacer = new Pacer(newPace(), pacer.state(0, now), 5000, 1, now);

    assertThat(pacer.pace()).isBetween(1.8 * RATE, 2.0 * RATE);
  }

  @Test
  void theRushAfterAHoldUpThatIsNoFaultDoesNotRaiseABacklogsPace() {
    backlog = true;
    run(4800, RATE);
    run(200, 0);
    run(200, 2 * RATE);
    run(5000, RATE);

    assertThat(pacer.pace()).isLessThan(1.45 * RATE);
  }

  @Test
  void aNextLeadersNewCallsDoNotRunAheadOfThePaceAgain() {
    pacer = new Pacer(newPace(), new Pacer.State(RATE, 5000, true), 30, 1, now);

    assertThat(pacer.hasRoomForNew(now)).isFalse();
    assertThat(pacer.hasRoomForNew(now + 1)).isTrue();
  }

  @Test
  void commitsThatAreAlwaysSlowAreNoFault() {
    for (int i = 0; i < 60; i++) {
      long markedAt = now;
      pacer.marked(now);
      run(500, RATE);
      pacer.launched(markedAt, now);
    }

    assertThat(pacer.recovering()).isFalse();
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
      pacer = new Pacer(newPace(), new Pacer.State(rate, 0, false), 1000, 0.1, now);
      assertThat(pacer.pace()).isGreaterThan(1.3 * rate);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 0.5", "false, 1"})
  void shardsShareTheRoomEvenlyAndOneMayUseWhatAnotherLeaves(boolean secondTakes, double part) {
    ServicePace pace = newPace();
    Pacer first = new Pacer(pace, new Pacer.State(100, 0, false), 1000, 0.5, now);
    Pacer second = new Pacer(pace, new Pacer.State(900, 0, false), 1000, 0.5, now);
    int taken = 0;
    for (int i = 0; i < 5000; i++) {
      now++;
      first.tick(0, 0, false, new Backlog(0, 0, true, true), now);
      second.tick(0, 0, false, new Backlog(0, 0, true, true), now);
      taken += takeAll(first);
      if (secondTakes) {
        takeAll(second);
      }
    }

    assertThat(taken / 5.0).isBetween(part * 1200, part * 1500);
  }

  private int takeAll(Pacer shard) {
    int taken = 0;
    for (; shard.hasRoomForHeld(now); taken++) {
      shard.marked(now);
      shard.heldWent(0);
      shard.launched(now, now);
    }
    return taken;
  }

  private ServicePace newPace() {
    return new ServicePaces(0).of("", now);
  }

  private Pacer afterAGapOf(long millis) {
    return new Pacer(newPace(), new Pacer.State(RATE, 0, false), millis, 1, now);
  }

  private void handOver() {
    pacer = new Pacer(newPace(), pacer.state(0, now), 30, 1, now);
  }

  /** Gives the time for which the recovery goes on while calls come at that rate. */
  private long recoverAt(int rate) {
    long from = now;
    while (pacer.recovering() && now - from < 600_000) {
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
      pacer.tick(silence, overdue, false, new Backlog(0, 0, backlog, true), now);
    }
  }
}
