package dev.skald.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.context.LoneShard;
import dev.skald.core.state.BatchDates;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a leader with a certain time makes of the gaps that a fast clock has left. */
class GapKeeperTest {
  private static final long HOUR = 3_600_000;
  private static final long RETENTION = 60_000;

  private final BatchContext context =
      new BatchContext(new LoneShard(Topology.even(1, 1).shards().getFirst()).replica());
  private final long now = context.now();

  @Test
  void aStoredGapEndsNow() {
    Gaps.Gap sound = new Gaps.Gap(now - 9000, now - 8990, now - 8000, RETENTION);
    Gaps.Gap wide = new Gaps.Gap(now - 5000, now + HOUR, now + HOUR + 250, RETENTION);
    Gaps.Gap ahead = new Gaps.Gap(now + HOUR, now + HOUR + 1, now + 2 * HOUR, RETENTION);
    context.rows.put(Gaps.KEY, new Gaps(List.of(sound, wide, ahead)));

    leadAfter(BatchDates.NONE);

    assertThat(Gaps.load(context.rows).all())
        .containsExactly(sound, new Gaps.Gap(now - 5000, now, now, RETENTION));
  }

  @Test
  void aFastClocksVerdictPutsOffNoWaitOrKeyBeyondNow() {
    Gaps gaps = leadAfter(new BatchDates(now - 5000, now - 4990, now + HOUR));

    assertThat(gaps.latestStart(now - 5000)).isEqualTo(now);
    assertThat(gaps.keepsFrom(now + RETENTION + 1)).isEqualTo(now + RETENTION + 1);
  }

  private Gaps leadAfter(BatchDates last) {
    GapKeeper keeper = new GapKeeper(context.rows, context.time, true, last, RETENTION);
    keeper.clocksRead(() -> RETENTION);
    return keeper.gaps();
  }
}
