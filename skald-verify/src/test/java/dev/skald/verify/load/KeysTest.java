package dev.skald.verify.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeysTest {
  @Test
  void skewedKeysFollowZipfsLawInHeadAndTail() {
    int count = 100_000;
    int draws = 1_000_000;
    Keys keys = Keys.skewed(count, 0.99);
    SplittableRandom random = new SplittableRandom(1);
    int[] hits = new int[count];
    for (int i = 0; i < draws; i++) {
      hits[keys.next(random)]++;
    }
    double[] weights =
        IntStream.rangeClosed(1, count).mapToDouble(k -> Math.pow(k, -0.99)).toArray();
    double total = Arrays.stream(weights).sum();
    for (int[] range : new int[][] {{0, 1}, {1, 10}, {1000, 2000}, {50_000, count}}) {
      double expected = draws * Arrays.stream(weights, range[0], range[1]).sum() / total;
      assertThat(Arrays.stream(hits, range[0], range[1]).sum() / expected).isBetween(0.97, 1.03);
    }
  }
}
