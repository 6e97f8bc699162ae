package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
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

  @Test
  void anEmptyBodyIsNoRecord() {
    assertThatThrownBy(() -> read("", Receipt.class)).hasMessageContaining("empty");
  }

  @Test
  void otherFieldsQuotedNumbersAndSecondsAreRead() {
    assertThat(read("{'amount': '5', 'other': [1], 'at': 1800000000}", Payment.class))
        .isEqualTo(new Payment(5, null, null, Instant.ofEpochSecond(1_800_000_000)));
  }

  private static <T> T read(String json, Class<T> type) {
    return OutsideJson.read(json.replace('\'', '"').getBytes(UTF_8), type);
  }
}
