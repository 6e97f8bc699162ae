package dev.skald.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Input;
import dev.skald.testsupport.Cases;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowCacheTest {
  private static Key key(int number) {
    return Key.of(Table.OBJECT.key().i32(number).raw(new byte[number % 5]));
  }

  @Test
  void itGivesARowsLatestValueOrNone() {
    Cases.check(
        50,
        any -> {
          Random random = new Random(any.seed());
          int size = 1 + random.nextInt(40_000);
          RowCache cache = new RowCache(size);
          Map<Key, byte[]> model = new HashMap<>();
          int hits = 0;
          for (int i = 0; i < 10_000; i++) {
            Key key = key(random.nextInt(1 + random.nextInt(500)));
            if (random.nextInt(300) == 0) {
              cache.resize(size / 2 + random.nextInt(size));
            }
            switch (random.nextInt(8)) {
              case 0 -> {
                model.remove(key);
                cache.remove(key);
              }
              case 1, 2, 3 -> {
                byte[] value = new byte[random.nextInt(1 << random.nextInt(12))];
                random.nextBytes(value);
                model.put(key, value);
                cache.put(key, value, 0, value.length);
              }
              default -> {
                Input found = cache.get(key);
                if (found != null) {
                  hits++;
                  assertThat(found.raw(found.remaining())).isEqualTo(model.get(key));
                }
              }
            }
          }
          assertThat(hits).isPositive();
        });
  }

  @Test
  void resizingKeepsTheLatestRows() {
    RowCache cache = new RowCache(8 << 20);
    byte[] value = new byte[100];
    IntStream.range(0, 40_000).forEach(i -> cache.put(key(i), value, 0, value.length));
    cache.resize(24 << 20);
    assertThat(IntStream.range(0, 40_000).filter(i -> cache.contains(key(i))).count())
        .isGreaterThan(39_000);
    cache.resize(1 << 20);
    assertThat(IntStream.range(0, 30_000).filter(i -> cache.contains(key(i)))).isEmpty();
    assertThat(IntStream.range(35_000, 40_000).filter(i -> cache.contains(key(i))).count())
        .isGreaterThan(4900);
  }

  @Test
  void rowsInUseOutlastAStreamOfNewOnesWithinTheLimit() {
    RowCache cache = new RowCache(1 << 20);
    byte[] value = new byte[100];
    int misses = 0;
    for (int i = 0; i < 100_000; i++) {
      cache.put(key(1000 + i), value, 0, value.length);
      if (cache.get(key(i % 1000)) == null) {
        misses++;
        cache.put(key(i % 1000), value, 0, value.length);
      }
    }
    assertThat(misses).isBetween(1000, 1100);
    assertThat(IntStream.range(0, 101_000).filter(i -> cache.contains(key(i))).count())
        .isBetween(5000L, (1L << 20) / value.length);
  }
}
