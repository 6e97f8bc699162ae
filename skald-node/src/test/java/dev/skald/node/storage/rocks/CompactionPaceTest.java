package dev.skald.node.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDB;

class CompactionPaceTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void theRateFollowsTheStoreThatIsFurthestBehindAndFallsOnceThatIsOver() {
    RocksDB.loadLibrary();
    try (CompactionPace pace = new CompactionPace(0)) {
      long gentlest = pace.limiter.getBytesPerSecond();

      pace.report(CompactionPace.TRIGGER + 8, 0, SECOND);
      pace.report(3, 0, 2 * SECOND);
      assertThat(pace.limiter.getBytesPerSecond()).isEqualTo(4 * gentlest);

      pace.report(3, 0, 12 * SECOND);
      pace.report(3, 0, 23 * SECOND);
      assertThat(pace.limiter.getBytesPerSecond()).isEqualTo(gentlest);
    }
  }

  @Test
  void aFullNodeWhoseStoresAllComeDueCompactsAsFastAsRowsArriveAndNoCheckpointWaits() {
    RocksDB.loadLibrary();
    try (CompactionPace pace = new CompactionPace(0)) {
      pace.yieldTo(() -> 0);
      long gentlest = pace.limiter.getBytesPerSecond();
      long inflow = 2 * gentlest;
      int[] runs = new int[9];
      double written = 0;
      int compacting = 0;
      int merged = 0;
      long fastest = 0;
      // In each second one store adds a run. They compact in turn, and drop a quarter of the bytes.
      for (int second = 0; second < 3000; second++) {
        int store = second % runs.length;
        assertThat(++runs[store]).isLessThan(CompactionPace.MOST_RUNS);
        pace.report(runs[store], inflow, second * SECOND);
        fastest = Math.max(fastest, pace.limiter.getBytesPerSecond());
        if (merged == 0 && runs[compacting] >= CompactionPace.TRIGGER) {
          merged = runs[compacting];
        }
        written += merged == 0 ? 0 : pace.limiter.getBytesPerSecond();
        if (merged > 0 && written >= 0.75 * merged * inflow) {
          runs[compacting] -= merged;
          compacting = (compacting + 1) % runs.length;
          written = merged = 0;
        }
      }
      assertThat(fastest).isBetween(inflow, inflow * 5 / 4);
    }
  }

  @Test
  void aFullNodeStopsHoldingCompactionBackBeforeCheckpointsWaitForIt() {
    RocksDB.loadLibrary();
    try (CompactionPace pace = new CompactionPace(0)) {
      pace.yieldTo(() -> 0);
      long gentlest = pace.limiter.getBytesPerSecond();

      pace.report(CompactionPace.MOST_RUNS - 2, 0, SECOND);

      assertThat(pace.limiter.getBytesPerSecond()).isGreaterThan(100 * gentlest);
    }
  }
}
