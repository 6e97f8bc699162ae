package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.model.wire.Output;
import dev.skald.testsupport.Cases;
import org.junit.jupiter.api.Test;

class ValueWriterTest {
  @Test
  void spellsAWholeNumberAsJavaDoes() {
    for (long four = 0; four < 10_000; four++) {
      assertSpelt(four);
      assertSpelt(four * 10_000 + 9_999);
    }
    for (long power = 1; power > 0; power *= 10) {
      for (long near = power - 1; near <= power + 1; near++) {
        assertSpelt(near);
        assertSpelt(-near);
      }
    }
    assertSpelt(Long.MIN_VALUE);
    assertSpelt(Long.MAX_VALUE);
    Cases.check(5000, cases -> assertSpelt(cases.anyLong() >> cases.below(64)));
  }

  @Test
  void aLiteralOfAnyLengthMatchesOnlyItself() {
    for (int length = 1; length <= 20; length++) {
      byte[] bytes = new byte[length];
      for (int i = 0; i < length; i++) {
        bytes[i] = (byte) (200 + 37 * i);
      }
      Literal literal = Literal.of(bytes);
      Output written = new Output(0);
      ValueWriter out = new ValueWriter(written);
      out.raw(literal);
      out.finish();
      assertThat(written.toBytes()).isEqualTo(bytes);

      ValueReader whole = new ValueReader(written.toBytes(), 0, length, null);
      whole.expect(literal);
      assertThat(whole.position()).isEqualTo(length);
      assertRefuses(new ValueReader(bytes, 0, length - 1, null), literal);
      for (int i = 0; i < length; i++) {
        byte[] other = bytes.clone();
        other[i]++;
        assertRefuses(new ValueReader(other, 0, length, null), literal);
      }
    }
  }

  private static void assertRefuses(ValueReader in, Literal literal) {
    assertThatThrownBy(() -> in.expect(literal)).isInstanceOf(Fault.class);
  }

  private static void assertSpelt(long value) {
    Output written = new Output(0);
    ValueWriter out = new ValueWriter(written);
    out.whole(value);
    out.finish();
    assertThat(new String(written.toBytes(), US_ASCII)).isEqualTo(Long.toString(value));
  }
}
