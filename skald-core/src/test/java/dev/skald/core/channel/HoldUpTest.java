package dev.skald.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The shard sends 100 bytes a millisecond. */
class HoldUpTest {
  private final HoldUp holdUp = new HoldUp(0);
  private long now;
  private long silence;
  private long kept;

  @BeforeEach
  void learnTheRate() {
    while (now < 5000) {
      now += 20;
      holdUp.confirmed(2000);
      holdUp.tick(0, 0, now);
    }
  }

  private void keepBack(int percent, int millis) {
    for (long end = now + millis; now < end; ) {
      now += 20;
      silence += 20;
      kept += 20L * percent;
      holdUp.confirmed(20L * (100 - percent));
      holdUp.tick(silence, kept, now);
    }
  }

  @Test
  void aShardThatGetsLittleIsNoFaultHoweverLongItIsSilent() {
    keepBack(2, 30_000);

    assertThat(holdUp.millis()).isZero();
  }

  @Test
  void aShardThatGetsMuchIsAFaultUntilItAnswersThoughNoMoreIsSentToIt() {
    keepBack(10, 1000);
    keepBack(0, 29_000);
    assertThat(holdUp.millis()).isEqualTo(30_000);

    holdUp.tick(0, 0, now + 20);
    assertThat(holdUp.millis()).isZero();
  }
}
