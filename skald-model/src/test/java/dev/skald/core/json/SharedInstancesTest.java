package dev.skald.core.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One instance of an ordinary class may stand in several places of a value. */
class SharedInstancesTest {
  static final class Currency {
    final String code;
    @Nullable Currency peggedTo;

    Currency(String code) {
      this.code = code;
    }
  }

  private final Currency euro = new Currency("EUR");
  private final Currency dollar = new Currency("USD");

  @Test
  void itIsComparedWithWhatStandsInEachOfThem() {
    assertThat(RoundTrip.same(List.of(euro, euro), List.of(euro, dollar))).isFalse();
    assertThat(RoundTrip.same(List.of(euro, euro), List.of(euro, new Currency("EUR")))).isTrue();
  }

  @Test
  void aCycleEndsTheComparison() {
    Currency other = new Currency("EUR");
    euro.peggedTo = euro;
    other.peggedTo = other;

    assertThat(RoundTrip.same(euro, other)).isTrue();
  }
}
