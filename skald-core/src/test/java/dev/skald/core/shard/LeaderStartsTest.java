package dev.skald.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderStartsTest {
  private long nanos;
  private final LeaderStarts starts = new LeaderStarts(() -> nanos);

  private long startedOf24(long millisEach) {
    return IntStream.range(0, 24)
        .filter(shard -> starts.tryToRun(() -> nanos += millisEach * 1_000_000))
        .count();
  }

  @Test
  void quickLeadersAllStartAtOnce() {
    assertThat(startedOf24(2)).isEqualTo(24);
  }

  @Test
  void slowOnesStartOneInEachTick() {
    assertThat(startedOf24(200)).isOne();
    starts.tick();
    assertThat(startedOf24(200)).isOne();
  }
}
