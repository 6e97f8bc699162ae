package dev.skald.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.DoublePredicate;
import org.junit.jupiter.api.Test;

class PaceTest {
  private static final int FLOOR = 1000;
  private static final int TICK_MILLIS = 20;

  private final HostLoad host = new HostLoad();
  private final LoadMeter meter = host.newMeter();
  private final Pace pace = new Pace(host, FLOOR);
  private long now = -1_000_000;

  @Test
  void itFindsTheRateThatTheHostCanSpareAndFollowsIt() {
    run(10, rate -> rate > 100 * FLOOR);
    assertThat(run(10, rate -> rate > 100 * FLOOR)).isBetween(60.0 * FLOOR, 100.0 * FLOOR);

    run(1, rate -> rate > 4 * FLOOR);
    run(1, rate -> rate > 4 * FLOOR);
    assertThat(run(10, rate -> rate > 4 * FLOOR)).isBetween(1.5 * FLOOR, 4.0 * FLOOR);
  }

  @Test
  void itKeepsItsFloorOnAHostThatIsAlwaysCongested() {
    run(3, rate -> true);

    assertThat(run(10, rate -> true)).isBetween(0.99 * FLOOR, 1.01 * FLOOR);
  }

  @Test
  void aRateThatIsNotUsedDoesNotRise() {
    for (int i = 0; i < 1000; i++) {
      now += 100;
      pace.book(1, now);
    }

    assertThat(run(1, rate -> false)).isLessThan(30 * FLOOR);
  }

  @Test
  void bookedWorkTakesItsTurnsInOrder() {
    run(3, rate -> true);

    long first = pace.book(FLOOR, now);

    assertThat(pace.book(FLOOR, now) - first).isBetween(999L, 1001L);
  }

  /** Does all the work that it may, and gives its rate. Live work waits if that is too much. */
  private double run(int seconds, DoublePredicate tooMuch) {
    long total = 0;
    for (int tick = 0; tick < seconds * 1000 / TICK_MILLIS; tick++) {
      long done = 0;
      for (int milli = 0; milli < TICK_MILLIS; milli++, now++) {
        for (; pace.waitMillis(now) == 0; done++) {
          pace.book(1, now);
        }
      }
      meter.observe(now * 1_000_000, 0, tooMuch.test(done * 1000.0 / TICK_MILLIS) ? 100 : 0);
      total += done;
    }
    return (double) total / seconds;
  }
}
