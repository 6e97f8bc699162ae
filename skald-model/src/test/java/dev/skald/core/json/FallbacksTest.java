package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.databind.util.StdConverter;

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
  @ExpectedToFail("In what 0.2.0 stored, a newer build's constant can't be told from a retired one")
  void aConstantThatANewerBuildWroteOnTheLastReleaseSurvivesARollback() {
    record Older(Tier tier, int visits) {}
    Codec<Older> older = Codec.withDefaults(new Older(Tier.BASIC, 0));
    UnknownFields.Place place = new UnknownFields().at("state");
    byte[] stored = json("{'tier':'PLATINUM','visits':1}");

    try {
      Older read = older.fromStore(stored, place);
      stored = older.toStore(new Older(read.tier(), read.visits() + 1), place);
    } catch (UnreadableException waits) {
      // An object that waits for the newer build loses nothing either.
    }

    assertThat(stored).asString(UTF_8).contains("PLATINUM");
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

  static final class Initial extends ValueSerializer<Tier> {
    @Override
    public void serialize(Tier tier, JsonGenerator out, SerializationContext context) {
      out.writeName(tier == Tier.GOLD ? "gold" : "b");
    }
  }

  static final class AnyKey extends KeyDeserializer {
    @Override
    public Object deserializeKey(String key, DeserializationContext context) {
      return Tier.of(key);
    }
  }

  enum Rank {
    NONE;

    @JsonCreator
    static Rank of(int index) {
      return NONE;
    }
  }

  record Code(@JsonValue String text) {
    @JsonCreator
    static Code of(String text) {
      return new Code(text.length() == 2 ? text : "??");
    }
  }

  @Test
  void theFallbackItselfIsStoredInAnySpelling() {
    record Spelt(
        @JsonSerialize(keyUsing = Initial.class) Map<Tier, Integer> respelt,
        @JsonDeserialize(keyUsing = AnyKey.class) Map<Tier, Integer> keys,
        @JsonDeserialize(contentUsing = AnyTier.class) List<Tier> items,
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) Rank rank,
        List<Code> codes) {}
    Map<Tier, Integer> basic = Map.of(Tier.BASIC, 1);
    Spelt spelt =
        new Spelt(
            basic, basic, List.of(Tier.BASIC), Rank.NONE, List.of(Code.of("se"), Code.of("")));
    Codec<Spelt> codec = Codec.withoutDefaults(Spelt.class);

    assertThat(codec.fromStore(codec.toStore(spelt))).isEqualTo(spelt);
  }

  @Test
  void aDeserializerOfKeysTakesNoFallback() {
    record Older(@JsonDeserialize(keyUsing = AnyKey.class) Map<Tier, Integer> counts) {}

    assertThatThrownBy(
            () -> Codec.withoutDefaults(Older.class).fromStore(json("{'counts':{'PLATINUM':1}} ")))
        .isInstanceOf(UnreadableException.class);
  }

  @Test
  void aFieldsDefaultImplStillReadsAValueWithNoTag() {
    assertThat(
            Codec.withoutDefaults(UnknownFieldsTest.Sale.class)
                .fromStore(json("{'payment':{'cents':1}} "))
                .payment)
        .isEqualTo(new UnknownFieldsTest.Coins(1));
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = Post.class)
  @JsonSubTypes(@JsonSubTypes.Type(value = Courier.class, name = "courier"))
  interface Delivery {}

  record Post(int days) implements Delivery {}

  record Courier() implements Delivery {}

  @Test
  void aDefaultImplNeedNotBeListedAsASubtype() {
    record Parcel(List<Delivery> legs) {}
    Codec<Parcel> codec = Codec.withoutDefaults(Parcel.class);
    Parcel parcel = new Parcel(List.of(new Post(2), new Courier()));

    assertThat(codec.fromStore(codec.toStore(parcel))).isEqualTo(parcel);
  }

  @Test
  void aFieldWithItsOwnSerializerTakesNoFallback() {
    record Older(@JsonSerialize(keyUsing = Initial.class) Map<Tier, Integer> counts) {}

    assertThatThrownBy(
            () -> Codec.withoutDefaults(Older.class).fromStore(json("{'counts':{'p':1}} ")))
        .isInstanceOf(UnreadableException.class);
  }

  static final class Lower extends ValueSerializer<Object> {
    @Override
    public void serialize(Object constant, JsonGenerator out, SerializationContext context) {
      out.writeString(constant == null ? "none" : constant.toString().toLowerCase(Locale.ROOT));
    }
  }

  static final class ToLower extends StdConverter<Tier, String> {
    @Override
    public String convert(Tier tier) {
      return tier.key();
    }
  }

  static final class AllLower extends ValueSerializer<List<Tier>> {
    @Override
    public void serialize(List<Tier> tiers, JsonGenerator out, SerializationContext context) {
      out.writeStartArray();
      tiers.forEach(tier -> out.writeString(tier.key()));
      out.writeEndArray();
    }
  }

  record Respelt(
      @JsonSerialize(using = Lower.class) Tier one,
      @JsonSerialize(converter = ToLower.class) Tier converted,
      @JsonSerialize(contentUsing = Lower.class) List<Tier> items,
      @JsonSerialize(contentConverter = ToLower.class) List<Tier> convertedItems,
      @JsonSerialize(contentUsing = Lower.class) Optional<Tier> maybe,
      @JsonSerialize(keyUsing = Initial.class) Map<Tier, Tier> map,
      @JsonSerialize(nullsUsing = Lower.class) @Nullable Nulled none,
      @JsonSerialize(using = AllLower.class) List<Tier> whole) {}

  private static final String RESPELT =
      "{'one':'basic','converted':'basic','items':['basic'],'convertedItems':['basic'],"
          + "'maybe':'basic','map':{'b':'BASIC'},'none':'none','whole':['basic']} ";

  @Test
  void butItStoresTheFallbackInItsOwnSpelling() {
    Codec<Respelt> codec = Codec.withoutDefaults(Respelt.class);

    assertThat(codec.toStore(codec.fromStore(json(RESPELT)))).isEqualTo(json(RESPELT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"one", "converted", "items", "convertedItems", "maybe", "b", "none"})
  void norDoesAnyKindOfSerializerForOneConstant(String field) {
    assertANewerConstantWaitsIn(field);
  }

  @Test
  @ExpectedToFail("A serializer of a whole list can't be asked how it stores one item")
  void norDoesASerializerOfAWholeList() {
    assertANewerConstantWaitsIn("whole");
  }

  private static void assertANewerConstantWaitsIn(String field) {
    byte[] newer = json(RESPELT.replaceFirst("('" + field + "':\\[?)'\\w+'", "$1'platinum'"));

    assertThatThrownBy(() -> Codec.withoutDefaults(Respelt.class).fromStore(newer))
        .isInstanceOf(UnreadableException.class)
        .hasMessageContaining("a constant that this build lacks");
  }

  record Nulled(@JsonValue String text) {
    @JsonCreator
    static @Nullable Nulled of(String text) {
      return text.equals("se") ? new Nulled(text) : null;
    }
  }

  @JsonDeserialize(using = OwnReader.class)
  record Own(@JsonValue String text) {}

  static final class OwnReader extends ValueDeserializer<Own> {
    @Override
    public Own deserialize(JsonParser parser, DeserializationContext context) {
      return new Own(Code.of(parser.getString()).text());
    }
  }

  static final class NoEquals {
    @JsonValue final String text;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    NoEquals(String text) {
      this.text = Code.of(text).text();
    }
  }

  record Texts(List<Nulled> nulled, List<Own> own, Map<Code, Integer> keys, List<NoEquals> plain) {}

  @ParameterizedTest
  @ValueSource(strings = {"'nulled':['%s']", "'own':['%s']", "'keys':{'%s':1}", "'plain':['%s']"})
  void aClassThatStandsForATextTakesNoFallback(String field) {
    Codec<Texts> codec = Codec.withoutDefaults(Texts.class);
    String stored = "{" + field + "} ";

    assertThat(codec.toStore(codec.fromStore(json(stored.formatted("se")))))
        .asString(UTF_8)
        .contains("se");
    assertThatThrownBy(() -> codec.fromStore(json(stored.formatted("gold"))))
        .isInstanceOf(UnreadableException.class);
  }

  @Test
  void butItsFallbackItselfIsStored() {
    Codec<Texts> codec = Codec.withoutDefaults(Texts.class);
    Texts texts =
        new Texts(
            List.of(), List.of(new Own("??")), Map.of(Code.of(""), 1), List.of(new NoEquals("")));

    assertThat(codec.fromStore(codec.toStore(texts))).usingRecursiveComparison().isEqualTo(texts);
  }

  @JsonDeserialize(using = BadgeReader.class)
  record Badge(Tier tier) {}

  static final class BadgeReader extends ValueDeserializer<Badge> {
    @Override
    public Badge deserialize(JsonParser parser, DeserializationContext context) {
      parser.nextToken();
      parser.nextToken();
      Tier tier = parser.readValueAs(Tier.class);
      parser.nextToken();
      return new Badge(tier);
    }
  }

  @Test
  void whatAParserReadsTakesNoFallback() {
    Codec<Badge> codec = Codec.withoutDefaults(Badge.class);

    assertThat(codec.fromStore(json("{'tier':'GOLD'} ")).tier()).isEqualTo(Tier.GOLD);
    assertThatThrownBy(() -> codec.fromStore(json("{'tier':'PLATINUM'} ")))
        .isInstanceOf(UnreadableException.class);
  }

  @JsonDeserialize(builder = Sale.Builder.class)
  static final class Sale {
    private final Tier tier;

    Sale(Tier tier) {
      this.tier = tier;
    }

    @JsonSerialize(using = Lower.class)
    public Tier getTier() {
      return tier;
    }

    static final class Builder {
      private Tier tier = Tier.BASIC;

      public Builder withTier(Tier chosen) {
        tier = chosen;
        return this;
      }

      public Sale build() {
        return new Sale(tier);
      }
    }
  }

  record Built(Sale sale) {}

  record Iterated(@JsonSerialize(contentUsing = Lower.class) Iterable<Tier> tiers) {}

  record Paired(@JsonSerialize(contentUsing = Lower.class) Map.Entry<String, Tier> pair) {}

  @Test
  void aBuiltClassStoresItsFallbackAndTakesNoOtherConstantForIt() {
    assertStoresOnlyItsFallback(Built.class, "{'sale':{'tier':'basic'}} ");
  }

  @Test
  void soDoAnIterableAndAnEntry() {
    assertStoresOnlyItsFallback(Iterated.class, "{'tiers':['basic']} ");
    assertStoresOnlyItsFallback(Paired.class, "{'pair':{'a':'basic'}} ");
  }

  private static <T> void assertStoresOnlyItsFallback(Class<T> type, String stored) {
    Codec<T> codec = Codec.withoutDefaults(type);

    assertThat(codec.toStore(codec.fromStore(json(stored)))).isEqualTo(json(stored));
    assertThatThrownBy(() -> codec.fromStore(json(stored.replace("basic", "platinum"))))
        .hasMessageContaining("a constant that this build lacks");
  }

  @JsonDeserialize(builder = Refund.Builder.class)
  record Refund(@JsonSerialize(using = Lower.class) Tier tier) {
    abstract static class Base {
      Tier tier = Tier.BASIC;

      public void withTier(Tier chosen) {
        tier = chosen;
      }
    }

    static final class Builder extends Base {
      public Refund build() {
        return new Refund(tier);
      }
    }
  }

  record Refunded(Refund refund) {}

  @Test
  @ExpectedToFail("A base builder's setter does not tell which class is built")
  void soDoesAClassWhoseBuilderInheritsItsSetter() {
    assertStoresOnlyItsFallback(Refunded.class, "{'refund':{'tier':'basic'}} ");
  }

  record Standing(@JsonValue Tier tier) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    Standing {}

    @Override
    public String toString() {
      return tier.name().toLowerCase(Locale.ROOT);
    }
  }

  record Listed(@JsonSerialize(using = ToStringSerializer.class) Standing rank) {}

  @Test
  @ExpectedToFail("A creator's delegate is not told of the outer field's serializer")
  void soDoesAWrapperInAFieldWithItsOwnSerializer() {
    assertStoresOnlyItsFallback(Listed.class, "{'rank':'basic'} ");
  }
}
