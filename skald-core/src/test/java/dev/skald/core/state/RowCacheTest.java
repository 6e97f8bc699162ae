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
          RowCache cache = new RowCache(random.nextInt(40_000));
          Map<Key, byte[]> model = new HashMap<>();
          int hits = 0;
          for (int i = 0; i < 10_000; i++) {
            Key key = key(random.nextInt(1 + random.nextInt(500)));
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
