package dev.skald.model.json;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS;
import static com.fasterxml.jackson.annotation.JsonFormat.Shape.NUMBER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.nio.charset.Charset;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutsideJsonTest {
  record Payment(
      long amount, @Nullable DayOfWeek day, @Nullable LocalDate due, @Nullable Instant at) {}

  record Receipt(String id) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'amount': null}",
        "{'amount': ''}",
        "{'amount': ' '}",
        "{'amount': 'null'}",
        "{'amount': 1, 'day': 1}",
        "{'amount': 1, 'day': '1'}",
        "{'amount': 1, 'due': 20300131}",
        "{'amount': 1, 'at': 1800000000000}"
      })
  void noValueIsMadeUp(String json) {
    assertThatThrownBy(() -> read(json, Payment.class)).isInstanceOf(BadJsonException.class);
  }

  record Times(
      @Nullable Instant instant,
      @Nullable OffsetDateTime offset,
      @Nullable ZonedDateTime zoned,
      @Nullable Duration duration,
      @Nullable List<Instant> all,
      @JsonFormat(shape = NUMBER) @Nullable OffsetDateTime seconds,
      @JsonFormat(shape = NUMBER, without = READ_DATE_TIMESTAMPS_AS_NANOSECONDS)
          @Nullable Instant millis) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'instant': 1800000000}",
        "{'instant': '1800000000'}",
        "{'offset': 1800000000000}",
        "{'zoned': 1800000000.5}",
        "{'duration': 5000}",
        "{'all': [1800000000]}",
        "{'seconds': 1800000000000}"
      })
  void aBareNumberIsNoTime(String json) {
    assertThatThrownBy(() -> read(json, Times.class)).isInstanceOf(BadJsonException.class);
  }

  @Test
  void unlessItsFieldDeclaresItsUnit() {
    Times times = read("{'seconds': 1800000000, 'millis': 1800000000000}", Times.class);

    assertThat(times.millis()).isEqualTo(Instant.ofEpochSecond(1_800_000_000));
    assertThat(times.seconds()).isEqualTo(OffsetDateTime.parse("2027-01-15T08:00Z"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"GBK", "EUC-KR", "EUC-JP", "Big5", "ISO-8859-1"})
  void theDeclaredCharsetIsBelievedThoughTheBytesAlsoSpellUtf8(String charset) {
    byte[] json = "\"\u043b\u03b0\"".getBytes(UTF_8);

    assertThat('"' + OutsideJson.read(json, "a/b; charset=" + charset, String.class) + '"')
        .isEqualTo(new String(json, Charset.forName(charset)));
  }

  @Test
  void anEmptyBodyIsNoRecord() {
    assertThatThrownBy(() -> read("", Receipt.class)).hasMessageContaining("empty");
  }

  @Test
  void otherFieldsAndQuotedNumbersAreRead() {
    assertThat(read("{'amount': '5', 'other': [1], 'at': '2027-01-15T08:00:00Z'}", Payment.class))
        .isEqualTo(new Payment(5, null, null, Instant.ofEpochSecond(1_800_000_000)));
  }

  private static <T> T read(String json, Class<T> type) {
    return OutsideJson.read(json.replace('\'', '"').getBytes(UTF_8), type);
  }
}
