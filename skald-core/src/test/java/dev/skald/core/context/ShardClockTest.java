package dev.skald.core.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Loop;
import dev.skald.core.routing.Topology;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardClockTest {
  private static final long TRUE_TIME = 1_800_000_000_000L;
  private static final long DAY = 86_400_000;

  /**
   * The clock of a leader whose own is off by {@code own}, having heard readings off by the rest.
   */
  private static ShardClock clock(long own, long first, long second) {
    Loop loop =
        (Loop)
            Proxy.newProxyInstance(
                Loop.class.getClassLoader(),
                new Class<?>[] {Loop.class},
                (proxy, method, arguments) ->
                    method.getName().equals("wallMillis") ? TRUE_TIME + own : 5000L);
    ShardClock clock = new ShardClock(loop, Topology.even(3, 1).shards().getFirst(), 0);
    clock.report(1, TRUE_TIME + first);
    clock.report(2, TRUE_TIME + second);
    return clock;
  }

  @Test
  void oneWrongClockChangesNothing() {
    for (ShardClock clock : List.of(clock(DAY, 0, 0), clock(0, DAY, 0), clock(-DAY, 0, 0))) {
      assertThat(clock.now()).isEqualTo(TRUE_TIME);
      assertThat(clock.passed()).isEqualTo(TRUE_TIME);
    }
  }

  @Test
  void aSlowClockAndAStaleReadingDoNotShortenADelay() {
    assertThat(clock(-20_000, -3700, 0).now()).isEqualTo(TRUE_TIME);
    assertThat(clock(0, -20_000, -3700).now()).isEqualTo(TRUE_TIME);
  }
}
