package dev.skald.node.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Bytes;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
  @Test
  void itRulesOutMostAbsentKeysHoweverFarItGrows() {
    KeyFilter filter = emptyFilter(new KeyFilters(new FilterMemory(64 << 20)), 0);
    fill(filter, 0, 2_000_000);
    assertThat(ruledOut(filter, 0, 2_000_000)).isZero();
    assertThat(ruledOut(filter, -100_000, 0)).isGreaterThan(96_000);
  }

  @Test
  void withoutMemoryOlderWindowsGiveWayAndNoStoredKeyIsRuledOut() {
    KeyFilters filters = new KeyFilters(new FilterMemory(1 << 20));
    int keys = 150_000;
    for (int window = 0; window < 12; window++) {
      KeyFilter filter = emptyFilter(filters, window);
      filter.expect(keys);
      fill(filter, window * keys, (window + 1) * keys);
    }
    for (int window = 0; window < 12; window++) {
      assertThat(ruledOut(filters.window(window), window * keys, (window + 1) * keys)).isZero();
    }
    assertThat(filters.window(0).holdsMemory()).isFalse();
    assertThat(ruledOut(filters.window(11), -1000, 0)).isGreaterThan(500);
  }

  @Test
  void anAbsentKeyThatPassesIsSeldomSoughtInTheLatestBlocks() {
    KeyFilter filter = emptyFilter(new KeyFilters(new FilterMemory(64 << 20)), 0);
    for (int block = 0; block < 100; block++) {
      fill(filter, block * 10_000, (block + 1) * 10_000);
      filter.noteEnd(block + 1);
    }

    assertThat(LongStream.range(0, 1_000_000).filter(i -> filter.endOf(Bytes.mix(i)) <= i / 10_000))
        .isEmpty();
    long[] passed =
        LongStream.range(-100_000, 0).map(Bytes::mix).filter(h -> !filter.rulesOut(h)).toArray();
    assertThat(LongStream.of(passed).filter(hash -> filter.endOf(hash) >= 100).count())
        .isLessThan(passed.length / 2);
  }

  private static KeyFilter emptyFilter(KeyFilters filters, long window) {
    filters.window(window).learnedUpTo(null);
    return filters.window(window);
  }

  private static void fill(KeyFilter filter, int from, int to) {
    LongStream.range(from, to).map(Bytes::mix).forEach(filter::add);
  }

  private static long ruledOut(KeyFilter filter, int from, int to) {
    return LongStream.range(from, to).map(Bytes::mix).filter(filter::rulesOut).count();
  }
}
