package dev.skald.model.legacyjson;

import static dev.skald.model.value.Codecs.entry;
import static dev.skald.model.value.Codecs.json;
import static dev.skald.model.value.Codecs.message;
import static dev.skald.model.value.Codecs.migration;
import static dev.skald.model.value.Codecs.shown;
import static dev.skald.model.value.Codecs.state;
import static dev.skald.model.value.Codecs.turn;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skald.api.Added;
import dev.skald.api.App;
import dev.skald.api.Unknown;
import dev.skald.model.json.Json;
import dev.skald.model.value.Codecs;
import dev.skald.model.value.UnknownFields;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.value.ValueCodec;
import dev.skald.model.value.ValueCodec.Role;
import dev.skald.model.value.ValueTypes;
import dev.skald.model.wire.Output;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What formats 1 to 3 stored opens whole, and is stored anew only if nothing would be lost. */
@SuppressWarnings("NullAway")
class OldValuesTest {
  private static final ValueTypes TYPES =
      ValueTypes.with(
          App.named("samples")
              .storeAs(Samples.Money.class, Long.class, money -> money.cents, OldValuesTest::money)
              .conversions());

  private static Samples.Money money(long cents) {
    Samples.Money money = new Samples.Money();
    money.cents = cents;
    return money;
  }

  private static void assertWaits(ThrowingCallable work, String... words) {
    assertThatThrownBy(work).isInstanceOf(UnreadableException.class).hasMessageContainingAll(words);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void whatAReleaseWroteIsReadAndConverted(String release) throws IOException {
    JsonNode written;
    try (InputStream in = getClass().getResourceAsStream("/values/" + release + ".json")) {
      written = Json.tree(in.readAllBytes());
    }
    assertThat(written.size()).isGreaterThanOrEqualTo(2 * Samples.all().size());
    for (Map.Entry<String, JsonNode> each : written.properties()) {
      Record sample = Samples.all().get(each.getKey().split(" ", 2)[0]);
      Role role = Role.valueOf(each.getKey().split(" ", 2)[1]);
      Object initial = role == Role.STATE ? sample : null;
      ValueCodec codec =
          new ValueCodec(TYPES, Json.type(sample.getClass()), role, initial, List.of());
      byte[] old = each.getValue().stringValue().getBytes(UTF_8);
      UnknownFields read = new UnknownFields();
      Output converted = new Output(8);

      codec.write(codec.read(old, 0, old.length, read), converted, read);

      if (sample instanceof Samples.Marked && !release.equals("0.3.0")) {
        assertThat(shown(converted.toBytes())).isEqualTo(shown(codec.write(sample)));
      } else {
        assertThat(converted.toBytes()).as(each.getKey()).isEqualTo(codec.write(sample));
      }
    }
  }

  record Limits(int low, int high) {}

  @Test
  void anAddedFieldFollowsTheSameRules() {
    record State(@Added("\"EUR\"") String currency, Optional<Limits> daily, List<Limits> past) {}
    ValueCodec codec = state(new State("USD", Optional.of(new Limits(1, 9)), List.of()));

    assertThat(codec.read(json("{'daily':{'low':2}} ")))
        .isEqualTo(new State("EUR", Optional.of(new Limits(2, 9)), List.of()));
    assertWaits(() -> codec.read(json("{'past':[{'low':3}]} ")), "high", "@Added");
    assertWaits(() -> codec.read(json("{'owner':'x'} ")), "owner is unknown");
    assertThat(message(Limits.class).read(json("{'low':3}"))).isEqualTo(new Limits(3, 0));
  }

  @Test
  void onlyASealSaysThatAnAbsentFieldWasNotOmitted() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Plan(
        String tier,
        @Nullable String nickName,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long limit) {}
    ValueCodec codec = state(new Plan("basic", "new", 500));

    assertThat(codec.read(json("{} "))).isEqualTo(new Plan("basic", "new", 500));
    for (String unsealed : List.of("{}", "{}\n", "{}\r ")) {
      assertThat(codec.read(json(unsealed))).isEqualTo(new Plan("basic", null, 0));
    }
  }

  @Test
  void unknownFieldsAreKeptAtAStatesTopLevelOrTheTurnWaits() {
    record Item(int count, Unknown rest) {}
    record State(List<Item> items, List<Limits> past) {}
    ValueCodec codec = state(new State(List.of(), List.of()));
    String kept = "{'items':[{'count':1}],'past':[],'more':{'a':[1.50,-0.0,'é']}}";

    assertThat(shown(turn(codec, json(kept + " "), same -> same))).isEqualTo(kept);
    assertWaits(
        () -> turn(codec, json("{'items':[{'count':1,'gift':2}],'past':[]} "), same -> same),
        "gift");
    byte[] nested = json("{'items':[],'past':[{'low':1,'high':2,'burst':3}]} ");
    assertThat(codec.read(nested)).isEqualTo(new State(List.of(), List.of(new Limits(1, 2))));
    assertWaits(() -> turn(codec, nested, same -> same), "Limits", "\"burst\"");
    assertWaits(
        () -> turn(codec, json("{'items':[],'past':[],'more':2 \t} "), same -> same), "\"more\"");
  }

  @Test
  void aStateThatHasAnUnknownComponentKeepsItsOwnFieldsToo() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record State(int count, Unknown rest) {}

    assertThat(
            shown(
                turn(
                    state(new State(0, Unknown.NONE)),
                    json("{'count':1,'more':2} "),
                    same -> same)))
        .isEqualTo("{'count':1,'more':2}");
  }

  enum Tier {
    BASIC;

    @JsonCreator
    static Tier of(String name) {
      return BASIC;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, defaultImpl = Other.class)
  sealed interface Kind {}

  record Other() implements Kind {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Lenient(@JsonAlias("formerly") int count) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Account(List<Tier> tiers, Kind kind, Lenient lenient) {}

  private static final Account ACCOUNT =
      new Account(List.of(Tier.BASIC), new Other(), new Lenient(1));

  private static byte[] account(String tier, String kind, String lenient, String more) {
    return json(
        "{'tiers':['%s'],'kind':{'@type':'%s'},'lenient':{%s}%s}"
            .formatted(tier, kind, lenient, more));
  }

  @Test
  void whatAFallbackOrALenientReaderWouldEraseWaitsForAMigration() {
    ValueCodec codec = state(ACCOUNT);
    ValueCodec migrating = state(ACCOUNT, migration(codec, same -> same));

    assertThat(
            shown(
                turn(codec, account("BASIC", "Other", "'formerly':1", ",'more':2"), same -> same)))
        .isEqualTo(shown(account("BASIC", "Other", "'count':1", ",'more':2")));
    Map.of(
            "/tiers/0", account("GOLD", "Other", "'count':1", ""),
            "/kind/@type", account("BASIC", "New", "'count':1", ""),
            "/lenient/added", account("BASIC", "Other", "'count':1,'added':2", ""))
        .forEach(
            (place, old) -> {
              assertWaits(() -> turn(codec, old, same -> same), place);
              assertThat(migrating.read(turn(migrating, old, same -> same))).isEqualTo(ACCOUNT);
            });
  }

  @Test
  void aPlainRecordsConstructorMayNormalizeWhatWasStored() {
    record Name(String text) {
      Name {
        text = text.strip();
      }
    }

    assertThat(shown(turn(state(new Name("")), json("{'text':' a '}"), same -> same)))
        .isEqualTo("{'text':'a'}");
  }

  record Euros(long amount) {}

  record Cents(long amount) {}

  record Renamed(long cents) {}

  private static ValueCodec migrating(Class<?> type, Role role) {
    return Codecs.of(
        type,
        role,
        migration(
            Codecs.of(Euros.class, role),
            (Euros old) -> Map.of(type == Cents.class ? "amount" : "cents", 100 * old.amount)));
  }

  @Test
  void aVersionIsTakenFromTheTagTheSealOrTheRow() {
    ValueCodec message = migrating(Cents.class, Role.MESSAGE);
    ValueCodec result = migrating(Cents.class, Role.COMMAND_RESULT);
    ValueCodec state = state(new Cents(0), migration(state(new Euros(0)), old -> new Cents(500)));

    assertThat(
            List.of(
                message.read(json("{'amount':5}")),
                message.read(json("{'@version':1,'amount':500}")),
                result.read(json("{'amount':5} ")),
                result.read(json("{'amount':500}  ")),
                state.readState(json("{'amount':5} "), 0, null),
                state.readState(json("{'amount':500} "), 1, null)))
        .containsOnly(new Cents(500));
    assertWaits(() -> message.read(json("{'@version':2,'amount':1}")), "2 migrations");
    assertWaits(() -> message.read(json("{'amount':1,'note':2}")), "migration 1", "\"note\"");
    for (ValueCodec document : List.of(entry(Map.class), message(Map.class))) {
      assertThat(document.read(json("{'@version':1}"))).isEqualTo(Map.of("@version", 1));
    }
  }

  @Test
  void aCommandsResultWithNoVersionIsReadOnlyIfOneVersionFitsIt() {
    ValueCodec renamed = migrating(Renamed.class, Role.COMMAND_RESULT);

    assertThat(renamed.read(json("{'amount':25}"))).isEqualTo(new Renamed(2500));
    assertThat(renamed.read(json("{'cents':2500}"))).isEqualTo(new Renamed(2500));
    assertWaits(
        () -> migrating(Cents.class, Role.COMMAND_RESULT).read(json("{'amount':25}")),
        "without its version");
  }

  @Test
  void whiteSpaceInAClientsJsonChangesNoValueAndNoOrder() {
    record Loose(Object half, Map<String, Long> any, LinkedHashMap<String, Long> linked) {}
    byte[] sent = json("\uFEFF{'half':0.5 \t,'any':{'b':1,'a':2} \t,'linked':{'a':1} \t}");

    Loose read = (Loose) message(Loose.class).read(sent);

    assertThat(read.half).isEqualTo(new BigDecimal("0.5"));
    assertThat(read.any.keySet()).containsExactly("b", "a");
    assertThat(read.linked).containsOnlyKeys("a");
  }

  @JsonSubTypes(@JsonSubTypes.Type(value = Disc.class, name = "disc"))
  sealed interface Figure {}

  record Disc(int radius) implements Figure {}

  record Tagged(
      @JsonTypeInfo(
              use = JsonTypeInfo.Id.NAME,
              include = JsonTypeInfo.As.EXTERNAL_PROPERTY,
              property = "sort")
          Figure figure,
      int count) {}

  @Test
  void aTagBesideItsFieldIsRead() {
    byte[] stored = Codecs.json("{'figure':{'radius':2},'sort':'disc','count':3}");
    Tagged expected = new Tagged(new Disc(2), 3);
    assertThat(OldReader.MAPPER.writeValueAsBytes(expected)).isEqualTo(stored);
    ValueCodec state = Codecs.state(new Tagged(new Disc(0), 0));

    assertThat(Codecs.message(Tagged.class).read(stored)).isEqualTo(expected);
    assertThat(Codecs.turn(state, stored, same -> same)).isEqualTo(state.write(expected));
  }
}
