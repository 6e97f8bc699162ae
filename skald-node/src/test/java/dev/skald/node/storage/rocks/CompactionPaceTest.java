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

      pace.report(CompactionPace.TRIGGER + 8, SECOND);
      pace.report(3, 2 * SECOND);
      assertThat(pace.limiter.getBytesPerSecond()).isEqualTo(4 * gentlest);

      pace.report(3, 12 * SECOND);
      pace.report(3, 23 * SECOND);
      assertThat(pace.limiter.getBytesPerSecond()).isEqualTo(gentlest);
    }
  }
}
