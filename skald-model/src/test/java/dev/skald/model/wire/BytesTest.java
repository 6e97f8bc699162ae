package dev.skald.model.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.testsupport.Cases;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BytesTest {
  @Test
  void findsTheFirstOfTwoCharactersAmongBytesThatDifferFromThemByOneBit() {
    Cases.check(
        5000,
        cases -> {
          byte[] bytes = new byte[cases.below(40)];
          for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) ((cases.flag() ? '"' : '\\') ^ (1 << cases.below(9)));
          }
          int to = cases.below(bytes.length + 1);
          int from = cases.below(to + 1);

          assertThat(Bytes.indexOfEither(bytes, from, to, '"', '\\'))
              .isEqualTo(
                  IntStream.range(from, to)
                      .filter(at -> bytes[at] == '"' || bytes[at] == '\\')
                      .findFirst()
                      .orElse(to));
        });
  }
}
