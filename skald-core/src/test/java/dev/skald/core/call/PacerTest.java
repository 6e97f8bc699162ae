package dev.skald.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.StepKey;
import dev.skald.core.identity.CallKey;
import dev.skald.core.model.Address;
import dev.skald.core.wire.Bytes;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final long NOW = 100_000;

  @Test
  void afterAnOutageAStartThatWasRefusedWaitsBehindNewOnes() {
    Pacer pacer = afterAGapOf(5000);
    pacer.refused(charge("again").owner().hash(), false, NOW);

    assertThat(pacer.arrived(charge("again"), 0, NOW)).as("held back").isTrue();
    assertThat(pacer.arrived(charge("new"), 0, NOW)).as("held back").isFalse();
  }

  @Test
  void aRushDoesNotLengthenTheWaitForClientsThatStayAway() {
    Pacer pacer = afterAGapOf(5000);
    for (int i = 0; i < 100_000; i++) {
      pacer.arrived(charge("rush" + i), 0, NOW);
    }
    assertThat(pacer.recovering()).isTrue();

    for (long now = NOW; now < NOW + 30_000 + Recovery.MILLIS + 5000; now += 100) {
      pacer.advance(now, 0, 0);
    }
    assertThat(pacer.recovering()).isFalse();
  }

  @Test
  void aBacklogThatNeverEndsDoesNotKeepNewCallsPaced() {
    Pacer pacer = afterAGapOf(20_000);
    long now = NOW;
    for (; now < NOW + 600_000 && pacer.recovering(); now += 2) {
      pacer.arrived(charge("steady" + now), 0, now);
      pacer.advance(now, 5000, 0);
    }
    assertThat(now - NOW).isBetween(30_000L, 1000L * Recovery.MOST_SECONDS + 1000);
  }

  @Test
  void aServiceThatStaysSlowDoesNotKeepNewCallsPaced() {
    Pacer pacer = afterAGapOf(20_000);
    for (long now = NOW; now <= NOW + 1000L * Recovery.MOST_SECONDS; now += 100) {
      pacer.overdue(1000, now);
      pacer.advance(now, 5000, 0);
    }
    assertThat(pacer.recovering()).isFalse();
  }

  @Test
  void aQuietShardsPaceIsAboveItsNormalRate() {
    for (int rate = 3; rate < 30; rate++) {
      Pacer pacer = new Pacer(new Pacer.State(rate, 0), 3000, 0.1, false, NOW);
      assertThat(pacer.budget.pace()).isGreaterThan(1.2 * rate);
    }
  }

  private static Pacer afterAGapOf(long millis) {
    return new Pacer(new Pacer.State(500, 0), millis, 1, false, NOW);
  }

  private static Call charge(String saga) {
    return new Call(
        new Address("checkout", saga),
        new StepKey(1, 0),
        Call.Purpose.STEP,
        "charge",
        Bytes.EMPTY,
        Bytes.EMPTY,
        null,
        "",
        History.NONE,
        new CallKey(0, 0, 0, CallKey.Status.SOLE),
        0,
        null);
  }
}
