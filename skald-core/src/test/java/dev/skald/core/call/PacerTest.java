package dev.skald.core.call;

import static dev.skald.core.wire.Bytes.EMPTY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.StepKey;
import dev.skald.core.routing.Address;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** The rules that are hard to isolate in the simulation's PacingTest, which covers the rest. */
class PacerTest {
  private static final int NORMAL = 400;
  private static final int SECONDS = 10;
  private static final Call CALL =
      Call.of(
          new Address("sale", "1"),
          new StepKey(1, 0),
          Call.Purpose.STEP,
          "charge",
          EMPTY,
          EMPTY,
          null);

  private final Pacer pacer = new Pacer(1, 0, NORMAL, 0, 0);

  @Test
  void retriesThatFailGetAQuarterOfTheNormalRateAndATrickle() {
    assertThat(retriesASecond(false)).isBetween(NORMAL / 5, NORMAL / 4 + 5);
  }

  @Test
  void retriesThatSucceedCostNothing() {
    assertThat(retriesASecond(true)).isBetween(NORMAL, NORMAL * 3 / 2);
  }

  @Test
  void anOutageBeginsARecoveryUnderASteadyLoad() {
    pacer.outage(serve(second -> NORMAL));
    assertThat(pacer.recovering()).isTrue();
  }

  @Test
  void anOutageBeginsNoRecoveryUnderALoadThatIsStillClimbing() {
    pacer.outage(serve(second -> NORMAL + 200 * second));
    assertThat(pacer.recovering()).isFalse();
  }

  @Test
  void aRecoveryLastsWhileStartsWaitThoughNoCallDoes() {
    pacer.outage(0);
    long now = 0;
    for (; now < 1000 * SECONDS; now += 20) {
      pacer.prolong(now);
      pacer.advance(now, 0, 0, false);
    }
    assertThat(pacer.recovering()).isTrue();

    pacer.advance(now + 4000, 0, 0, false);
    pacer.prolong(now + 4000);
    assertThat(pacer.recovering()).isFalse();
  }

  /** Makes and settles so many calls in each second, and gives the time at the end. */
  private long serve(IntUnaryOperator calls) {
    for (int second = 0; second < SECONDS; second++) {
      for (int i = calls.applyAsInt(second); i > 0; i--) {
        pacer.traffic.added(CALL);
        pacer.began(false);
        pacer.launched(1000L * second, false);
        pacer.ended(false, true);
      }
      pacer.advance(1000L * (second + 1), 0, 0, false);
    }
    return 1000 * SECONDS;
  }

  /** With a backlog of them that never ends. */
  private int retriesASecond(boolean settled) {
    int made = 0;
    for (long now = 0; now < 1000 * SECONDS; now += 10) {
      pacer.advance(now, 0, 0, true);
      pacer.trouble(now);
      for (; pacer.room(Pacer.Kind.RETRY, false) > 0; made++) {
        pacer.began(true);
        pacer.launched(now, false);
        pacer.ended(true, settled);
      }
    }
    return made / SECONDS;
  }
}
