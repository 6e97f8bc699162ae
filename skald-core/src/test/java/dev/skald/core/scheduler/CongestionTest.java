package dev.skald.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One queue, a millisecond at a time. */
class CongestionTest {
  private Congestion congestion = new Congestion(0, 0, 200);
  private final ArrayDeque<Long> arrivals = new ArrayDeque<>();
  private long now;
  private long refused;
  private long served;
  private long longestWait;

  @Test
  void aPauseIsDrainedWithoutARefusal() {
    run(1000, 9, 10);
    run(400, 9, 0);
    run(5000, 9, 10);

    assertThat(refused).isZero();
    assertThat(arrivals).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 20, 100})
  void anOverloadKeepsTheServerBusyAndTheWaitShort(int offered) {
    run(8000, offered, 10);
    served = longestWait = 0;
    run(2000, offered, 10);

    assertThat(served).isEqualTo(20_000);
    assertThat(longestWait).isLessThan(2 * Congestion.TARGET_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 50})
  void theOnsetOfAFloodMakesNothingWaitForLong(int offered) {
    run(1000, 5, 10);
    run(3000, offered, 10);

    assertThat(longestWait).isLessThan(600);
  }

  @Test
  void aQueueWithLittleToDoTakesNoShortStallForAFlood() {
    run(1000, 0, 10);
    run(1, 20, 0);
    run(200, 0, 0);
    run(20, 1, 0);

    assertThat(refused).isZero();
  }

  @Test
  void refusalsEndWithTheOverloadAndALaterBurstIsTakenWhole() {
    run(3000, 20, 10);
    run(100, 5, 10);
    refused = 0;
    run(1000, 5, 10);
    run(10, 300, 10);
    run(2000, 5, 10);

    assertThat(refused).isZero();
  }

  @Test
  void aQueueThatIsWarmingUpIsCongestedOnlyByTooLongAWait() {
    congestion = new Congestion(0, Long.MAX_VALUE, 200);
    run(1900, 2, 1);
    assertThat(refused).isZero();

    run(200, 2, 1);
    assertThat(refused).isPositive();
  }

  private void run(int millis, int offeredEach, int servedEach) {
    for (long end = now + millis; now < end; now++) {
      for (int i = 0; i < offeredEach; i++) {
        if (congestion.excessMillis(arrivals.size(), delay()) > 0) {
          refused++;
        } else {
          arrivals.add(now);
        }
      }
      for (int i = 0; i < servedEach && !arrivals.isEmpty(); i++) {
        longestWait = Math.max(longestWait, now - arrivals.remove());
        congestion.served(1);
        served++;
      }
      if (now % 20 == 0) {
        congestion.observe(now, delay());
      }
    }
  }

  private long delay() {
    return arrivals.isEmpty() ? 0 : now - arrivals.element();
  }
}
