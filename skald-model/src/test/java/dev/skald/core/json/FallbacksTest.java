package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

/** An application's fallback reads what 0.2.0 stored, but never a newer build's constant. */
class FallbacksTest {
  enum Tier {
    BASIC,
    GOLD;

    @JsonKey
    String key() {
      return name().toLowerCase(Locale.ROOT);
    }

    @JsonCreator
    static Tier of(String name) {
      return name.equalsIgnoreCase("GOLD") ? GOLD : BASIC;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, defaultImpl = Cash.class)
  sealed interface Payment {}

  record Cash() implements Payment {}

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  @Test
  void whatAnEarlierFormatStoredIsReadThroughTheFallback() {
    record Wallet(Tier tier, Payment payment) {}

    assertThat(
            Codec.withoutDefaults(Wallet.class)
                .fromStore(json("{'tier':'FREE','payment':{'@type':'Cheque'}}")))
        .isEqualTo(new Wallet(Tier.BASIC, new Cash()));
  }

  @Test
  void butNotOnceThisReleaseHasWrittenItEvenWithoutASeal() {
    record Newer(String tier) {}
    record Older(Tier tier) {}
    Codec<Newer> newer = Codec.withDefaults(new Newer("BASIC"));
    UnknownFields.Place place = new UnknownFields().at("state");
    newer.fromStore(json("{'tier':'BASIC'}"), place);
    byte[] stored = newer.toStore(new Newer("PLATINUM"), place);

    assertThatThrownBy(() -> Codec.withDefaults(new Older(Tier.BASIC)).fromStore(stored))
        .isInstanceOf(UnreadableException.class);
  }

  @Test
  void theFallbacksOwnKeyIsRead() {
    record Counts(Map<Tier, Integer> byTier) {}
    Codec<Counts> codec = Codec.withoutDefaults(Counts.class);
    Counts counts = new Counts(Map.of(Tier.BASIC, 1));

    assertThat(codec.fromStore(codec.toStore(counts))).isEqualTo(counts);
  }

  static final class AnyTier extends ValueDeserializer<Tier> {
    @Override
    public Tier deserialize(JsonParser parser, DeserializationContext context) {
      return Tier.of(parser.getString());
    }
  }

  @Test
  @ExpectedToFail("A field's deserializer of items or keys is not tried for a fallback")
  void aDeserializerOfItemsTakesNoFallback() {
    record Newer(List<String> tiers) {}
    record Older(@JsonDeserialize(contentUsing = AnyTier.class) List<Tier> tiers) {}
    byte[] stored = Codec.withoutDefaults(Newer.class).toStore(new Newer(List.of("PLATINUM")));

    assertThatThrownBy(() -> Codec.withoutDefaults(Older.class).fromStore(stored))
        .isInstanceOf(UnreadableException.class);
  }

  enum Level {
    UNKNOWN;

    @JsonValue
    int code() {
      return 0;
    }

    @JsonCreator
    static Level of(int code) {
      return code < values().length ? values()[code] : UNKNOWN;
    }
  }

  @Test
  void aFallbackForHigherNumbersAloneIsFound() {
    record Newer(int level) {}
    record Older(Level level) {}
    byte[] stored = Codec.withoutDefaults(Newer.class).toStore(new Newer(1));

    assertThatThrownBy(() -> Codec.withoutDefaults(Older.class).fromStore(stored))
        .isInstanceOf(UnreadableException.class);
  }
}
