package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/** A worker's misspelled field is refused, whichever reader its record has. */
class WorkerJsonTest {
  record Plain(Optional<String> giftNote) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Lenient(Optional<String> giftNote) {}

  @JsonNaming(PropertyNamingStrategies.LowerCamelCaseStrategy.class)
  record Named(Optional<String> giftNote) {}

  record Flat(@JsonUnwrapped Plain inner) {}

  record Aliased(@JsonAlias("gift_note") Optional<String> giftNote) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Gift {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Card(Optional<String> giftNote, BigDecimal price, double weight) implements Gift {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Parcel(List<Gift> gifts, Optional<String> giftNote) {}

  private static <T> T read(String json, Class<T> type) {
    return WorkerJson.read(json.replace('\'', '"').getBytes(UTF_8), type);
  }

  @ParameterizedTest
  @ValueSource(classes = {Plain.class, Lenient.class, Named.class, Flat.class})
  void anotherSpellingDoesNotStandInForAnOptionalField(Class<?> type) {
    assertThatThrownBy(() -> read("{'gift_note': 'Hi'}", type))
        .isInstanceOf(BadJsonException.class)
        .hasMessageContainingAll("gift_note", "giftNote");
    assertThat(read("{'gift_note': 'No', 'giftNote': 'Hi'}", type)).asString().contains("Hi");
    assertThat(read("{'later': {'gift_note': 'Hi'}}", type)).asString().contains("empty");
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  record TwoIds(String id, @JsonProperty("_id") Optional<String> storeId) {}

  record FlatIds(@JsonUnwrapped TwoIds ids) {}

  record Beside(@JsonProperty("gift_note") String note, @JsonUnwrapped Plain inner) {}

  @Test
  void aNameThatFillsAnotherFieldIsNoMisspelling() {
    TwoIds ids = new TwoIds("a", Optional.empty());

    assertThat(read("{'id': 'a'}", TwoIds.class)).isEqualTo(ids);
    assertThat(read("{'id': 'a'}", FlatIds.class).ids).isEqualTo(ids);
    assertThat(read("{'gift_note': 'Hi'}", Beside.class).inner.giftNote).isEmpty();
  }

  @Test
  void anAliasDoes() {
    assertThat(read("{'gift_note': 'Hi'}", Aliased.class).giftNote).contains("Hi");
  }

  @Test
  void eachRecordGoesByItsOwnObject() {
    String card = "{'gifts': [{'price': 1.10, '@type': 'Card', 'weight': -0.0, %s}]%s}";

    assertThat(read(card.formatted("'giftNote': 'Hi', 'gift_note': 1", ""), Parcel.class))
        .isEqualTo(
            new Parcel(
                List.of(new Card(Optional.of("Hi"), new BigDecimal("1.10"), -0.0)),
                Optional.empty()));
    assertThatThrownBy(() -> read(card.formatted("'GiftNote': 'Hi'", ""), Parcel.class))
        .hasMessageContaining("GiftNote");
    assertThatThrownBy(() -> read(card.formatted("'x': 1", ", 'gift-note': 'Hi'"), Parcel.class))
        .hasMessageContaining("gift-note");
  }
}
