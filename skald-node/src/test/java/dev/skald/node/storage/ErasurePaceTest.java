package dev.skald.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ErasurePaceTest {
  private static final long STORE_BYTES = 100_000_000;

  private double spare;
  private long now;
  private final ErasurePace pace = new ErasurePace(4 * STORE_BYTES, 100_000, now, () -> spare);

  @Test
  void aNodeWithNoRoomEndsThePassJustInTime() {
    rewrite(4);

    assertThat(now).isBetween(99_000L, 100_000L);
  }

  @Test
  void aQuietSpellSlowsTheRestOfThePass() {
    long even = pace.bytesPerSecond();
    spare = 1;
    rewrite(2);
    spare = 0;

    assertThat(pace.bytesPerSecond()).isLessThan(even * 6 / 10);
    rewrite(2);
    assertThat(now).isLessThanOrEqualTo(100_000);
  }

  @Test
  void aPassThatHasFallenBehindHurriesThoughTheNodeHasNoRoom() {
    long even = pace.bytesPerSecond();

    pace.rewrote(STORE_BYTES, 150_000);

    assertThat(pace.bytesPerSecond()).isGreaterThan(7 * even);
  }

  private void rewrite(int stores) {
    for (int i = 0; i < stores; i++) {
      now += 1000 * STORE_BYTES / pace.bytesPerSecond();
      pace.rewrote(STORE_BYTES, now);
    }
  }
}
