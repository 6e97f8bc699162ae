package dev.skald.core.context;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import org.junit.jupiter.api.Test;

class CommitSpacingTest {
  private static final long MILLI = 1_000_000;

  private final LoneShard loop = new LoneShard(Topology.even(1, 1).shards().getFirst());
  private final CommitSpacing spacing = new CommitSpacing(loop);

  @Test
  void aHostWithSpareCoresNeverWaits() {
    commit(3 * MILLI, true);
    assertThat(spacing.holds(3 * MILLI)).isFalse();
  }

  @Test
  void aCallerWhoIsAloneNeverWaits() {
    loop.coreShortage = 1;
    commit(3 * MILLI, false);
    assertThat(spacing.holds(3 * MILLI)).isFalse();
  }

  @Test
  void aHostThatIsShortWaitsAFewCommitsTimeAndSetsOneAlarm() {
    loop.coreShortage = 1;
    commit(3 * MILLI, true);
    assertThat(spacing.holds(3 * MILLI)).isTrue();
    assertThat(spacing.holds(5 * MILLI)).isTrue();
    assertThat(loop.timers).hasSize(1);
    assertThat(spacing.holds(8 * MILLI)).isFalse();
  }

  @Test
  void commitsThatAreSlowAlreadyAreNotSpaced() {
    loop.coreShortage = 1;
    commit(70 * MILLI, true);
    assertThat(spacing.holds(70 * MILLI)).isFalse();
  }

  private void commit(long nanos, boolean nextAwaited) {
    for (int i = 0; i < 200; i++) {
      spacing.committed(nanos, nextAwaited);
    }
  }
}
