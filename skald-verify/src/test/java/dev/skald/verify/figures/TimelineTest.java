package dev.skald.verify.figures;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.verify.history.Entry;
import dev.skald.verify.history.Names;
import org.junit.jupiter.api.Test;

/** One fault's stretch is the first ten seconds, and the next one's is the ten after. */
class TimelineTest {
  private static final long SECOND = 1_000_000;

  private final Timeline timeline = new Timeline();

  @Test
  void aWriteCaughtByTheNextFaultIsNotBlamedOnTheOneBefore() {
    write(10 * SECOND - 30_000, 15 * SECOND);

    assertThat(timeline.longestGapMillis(0, 10 * SECOND)).isEqualTo(30);
    assertThat(timeline.longestGapMillis(10 * SECOND, 20 * SECOND)).isEqualTo(5030);
  }

  @Test
  void aGapThatOutlastsItsFaultCountsInFullThereAndOnlyInPartAfterwards() {
    write(8 * SECOND, 11 * SECOND);

    assertThat(timeline.longestGapMillis(0, 10 * SECOND)).isEqualTo(3000);
    assertThat(timeline.longestGapMillis(10 * SECOND, 20 * SECOND)).isEqualTo(1000);
  }

  private void write(long began, long ended) {
    timeline.entry(new Names("t", "a"), new Entry.ProbeWrite(0, 1, began, ended, true));
  }
}
