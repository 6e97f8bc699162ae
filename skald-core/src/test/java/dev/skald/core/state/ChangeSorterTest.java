package dev.skald.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testsupport.Cases;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeSorterTest {
  @Test
  void keysWithLongCommonStartsAndTrailingZerosSortAsUnsignedBytes() {
    Cases.check(
        200,
        any -> {
          Random random = new Random(any.seed());
          byte[] alphabet = {0, 0, 1, (byte) 0x80, (byte) 0xFF};
          TreeSet<Key> keys = new TreeSet<>();
          for (int left = 1 << random.nextInt(14); left > 0; left--) {
            byte[] key = new byte[1 + random.nextInt(90)];
            for (int at = random.nextInt(90); at < key.length; at++) {
              key[at] = alphabet[random.nextInt(alphabet.length)];
            }
            keys.add(new Key(key));
          }
          List<Key> shuffled = new ArrayList<>(keys);
          Collections.shuffle(shuffled, random);
          ChangeIndex.Change[] changes =
              shuffled.stream()
                  .map(key -> new ChangeIndex.Change(key.bytes(), 0, key.bytes().length, 0, -1))
                  .toArray(ChangeIndex.Change[]::new);

          long[] places = LongStream.range(0, changes.length).toArray();
          ChangeSorter.sort(places, place -> changes[(int) place], () -> {});

          assertThat(Arrays.stream(places).mapToObj(place -> changes[(int) place].key()))
              .containsExactlyElementsOf(keys);
        });
  }
}
