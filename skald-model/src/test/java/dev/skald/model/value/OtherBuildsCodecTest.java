package dev.skald.model.value;

import static dev.skald.model.value.Codecs.entry;
import static dev.skald.model.value.Codecs.json;
import static dev.skald.model.value.Codecs.message;
import static dev.skald.model.value.Codecs.migration;
import static dev.skald.model.value.Codecs.shown;
import static dev.skald.model.value.Codecs.state;
import static dev.skald.model.value.Codecs.stored;
import static dev.skald.model.value.Codecs.turn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skald.api.Added;
import dev.skald.api.Unknown;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a build makes of values that an older or a newer build stored. */
@SuppressWarnings("NullAway")
class OtherBuildsCodecTest {
  record Limits(int low, int high) {}

  private static void assertWaits(ThrowingCallable work, String... words) {
    assertThatThrownBy(work).isInstanceOf(UnreadableException.class).hasMessageContainingAll(words);
  }

  @Test
  void anAddedFieldComesFromTheSamePlaceInTheInitialState() {
    record State(String currency, Optional<Limits> daily, Map<String, Limits> named) {}
    ValueCodec codec =
        state(new State("EUR", Optional.of(new Limits(1, 9)), Map.of("a", new Limits(1, 8))));

    assertThat(codec.read(stored("{'named':{'a':{'low':3}},'daily':{'low':2}}")))
        .isEqualTo(new State("EUR", Optional.of(new Limits(2, 9)), Map.of("a", new Limits(3, 8))));
    assertThat(((State) codec.read(stored("{'currency':null}"))).currency).isNull();
    assertWaits(
        () -> codec.read(stored("{'named':{'b':{'low':3}}}")), "\"named.b.high\"", "@Added");
  }

  @Test
  void eachOlderObjectGetsItsOwnCopyOfAnAddedField() {
    record Wallet(long balance, List<String> cards) {}
    Wallet initial = new Wallet(0, new ArrayList<>());
    ValueCodec codec = state(initial);

    ((Wallet) codec.read(stored("{'balance':1}"))).cards.add("Ann's card");
    initial.cards.add("a later change");

    assertThat(((Wallet) codec.read(stored("{'balance':2}"))).cards).isEmpty();
  }

  @Test
  void onlyAMessageIsEverGivenAZero() {
    record State(List<Limits> past) {}
    record Message(long count, String note, Limits limits, List<String> tags) {}

    assertWaits(
        () -> state(new State(List.of(new Limits(7, 7)))).read(stored("{'past':[{'low':3}]}")),
        "\"past[0].high\"",
        "@Added");
    assertWaits(() -> entry(Limits.class).read(stored("{'low':3}")), "\"high\"", "@Added");
    assertThat(message(Message.class).read(stored("{}")))
        .isEqualTo(new Message(0, "", null, List.of()));
  }

  @Test
  void addedSaysWhatOlderValuesGet() {
    record Item(
        @Added("1") int quantity,
        @Added("{ \"high\": 2, \"low\": 1 }") Limits limits,
        Optional<String> note,
        @Nullable String nickName) {}
    record Wrong(@Added("EUR") String currency) {}
    record Absent(@Added("null") int count) {}

    assertThat(entry(Item.class).read(stored("{}")))
        .isEqualTo(new Item(1, new Limits(1, 2), Optional.empty(), null));
    assertThatThrownBy(() -> entry(Wrong.class))
        .hasMessageContainingAll("Wrong.currency", "@Added");
    assertThatThrownBy(() -> entry(Absent.class)).hasMessageContaining("Absent.count");
  }

  @Test
  void anOmittedValueIsNeverTakenForAnAddedField() {
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Plan(@Added("1") int seats, @Nullable String tier) {}
    ValueCodec codec = state(new Plan(5, "basic"));

    assertThat(codec.read(codec.write(new Plan(0, null)))).isEqualTo(new Plan(0, null));
  }

  @Test
  void aMessageIsReadWithoutAnUnknownFieldOnlyIfThatIsNull() {
    record Newer<T>(long cents, T added) {}
    record Older(long cents) {}
    ValueCodec older = message(Older.class);

    for (Object empty : Arrays.asList(null, Optional.empty())) {
      byte[] stored = ValueCodec.writeUndeclared(ValueTypes.PLAIN, new Newer<>(5, empty), 0);
      assertThat(older.read(stored)).isEqualTo(new Older(5));
    }
    for (Object value :
        List.of(
            0,
            false,
            "",
            List.of(),
            new TreeMap<>(),
            Optional.of(List.of()),
            Optional.of(Optional.empty()))) {
      byte[] stored = ValueCodec.writeUndeclared(ValueTypes.PLAIN, new Newer<>(5, value), 0);
      assertThatThrownBy(() -> older.read(stored), "%s", value)
          .hasMessageContainingAll("\"added\"", "has a value");
      assertThat(older.read(stored, 0, stored.length, new UnknownFields())).isEqualTo(new Older(5));
    }
  }

  @Test
  void aStateKeepsItsOwnUnknownFieldsWhateverItsAnnotationsSay() {
    record Newer(long balance, Set<String> tags, Object bonus, long total, long cache) {}
    @JsonIgnoreProperties(ignoreUnknown = true, value = "tags")
    record Older(long balance) {
      @JsonProperty
      long total() {
        return 0;
      }
    }
    ValueCodec newer = state(new Newer(0, Set.of(), 0, 0, 0));
    byte[] bytes = newer.write(new Newer(1, new TreeSet<>(Set.of("a")), 2L, 3, 4));

    Newer back = (Newer) newer.read(turn(state(new Older(0)), bytes, old -> new Older(9)));

    assertThat(back).isEqualTo(new Newer(9, Set.of("a"), 2L, 3, 4));
    assertThat(back.tags).isInstanceOf(TreeSet.class);
  }

  @Test
  void anUnknownComponentTakesAddedFieldsWhereverTheProgramPutsIt() {
    record Line(String sku, int count, Unknown rest) {}
    record Cart(List<Line> lines, List<Line> saved) {}
    byte[] bytes =
        stored(
            "{'lines':[{'sku':'a','count':1,'gift':true},{'sku':'a','count':1,'gift':false}],'saved':[]}");

    byte[] changed =
        turn(
            state(new Cart(List.of(), List.of())),
            bytes,
            (Cart cart) ->
                new Cart(
                    List.of(new Line("a", 1, Unknown.NONE), cart.lines.get(1)),
                    List.of(new Line("b", 2, cart.lines.get(0).rest))));

    assertThat(shown(changed))
        .isEqualTo(
            "{'lines':[{'sku':'a','count':1},{'sku':'a','count':1,'gift':false}],'saved':[{'sku':'b','count':2,'gift':true}]}");
  }

  @Test
  void anyOtherUnknownFieldIsReadPastButStopsTheTurnFromWriting() {
    record State(Limits limits, @Nullable State previous) {}
    State initial = new State(new Limits(0, 0), null);
    ValueCodec codec = state(initial);
    byte[] limits = stored("{'low':1,'high':2,'burst':3}");
    byte[] nested = stored("{'limits':{'low':1,'high':2,'burst':3},'previous':null}");
    byte[] inItself = stored("{'limits':null,'previous':{'limits':null,'previous':null,'more':1}}");
    UnknownFields read = new UnknownFields();

    assertThat(codec.read(nested)).isEqualTo(new State(new Limits(1, 2), null));
    assertWaits(() -> turn(codec, nested, same -> same), "Limits", "\"burst\"");
    assertWaits(() -> turn(codec, inItself, same -> same), "State", "\"more\"");
    assertThat(entry(Limits.class).read(limits, 0, limits.length, read))
        .isEqualTo(new Limits(1, 2));
    assertWaits(() -> codec.write(initial, new Output(8), read), "\"burst\"");
  }

  enum Tier {
    @JsonEnumDefaultValue
    BASIC;

    @JsonCreator
    static Tier of(String name) {
      return BASIC;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, defaultImpl = Other.class)
  sealed interface Kind {}

  record Other() implements Kind {}

  @Test
  void aFallbackNeverTakesThePlaceOfANewerBuildsValueButCanItselfBeStored() {
    record Account(Map<Tier, Tier> tiers, Kind kind) {}
    ValueCodec codec = entry(Account.class);
    Account fallbacks = new Account(Map.of(Tier.BASIC, Tier.BASIC), new Other());

    assertThat(codec.read(codec.write(fallbacks))).isEqualTo(fallbacks);
    assertWaits(
        () -> codec.read(stored("{'tiers':{'BASIC':'GOLD'},'kind':null}")), "constant GOLD");
    assertWaits(
        () -> codec.read(stored("{'tiers':{'GOLD':'BASIC'},'kind':null}")), "constant GOLD");
    assertWaits(() -> codec.read(stored("{'tiers':{},'kind':{'@type':'New'}}")), "tag New");
    assertWaits(() -> codec.read(stored("{'tiers':{},'kind':{}}")), "without a tag");
  }

  @Test
  void aRenameOrAnotherTypeIsNeverRead() {
    record Batch(Set<Limits> all) {}
    ValueCodec codec = message(Limits.class);

    assertWaits(() -> codec.read(stored("{'low':1,'top':2}")), "\"high\"", "top is unknown");
    for (String high : List.of("'2'", "2.5", "2147483648", "null", "true", "[]")) {
      assertWaits(() -> codec.read(stored("{'low':1,'high':" + high + "}")), "\"high\"");
    }
    assertWaits(
        () ->
            message(Batch.class)
                .read(stored("{'all':[{'low':1,'high':2,'x':1},{'low':1,'high':2,'x':2}]}")),
        "equal to another");
  }

  record Euros(long amount) {}

  record Cents(long amount) {}

  private static ValueCodec cents() {
    return message(
        Cents.class,
        migration(message(Euros.class), (Euros old) -> Map.of("amount", 10 * old.amount)),
        migration(message(Euros.class), (Euros old) -> new Cents(10 * old.amount)));
  }

  @Test
  void eachMigrationRunsOnceAndAnOlderBuildLeavesItsResultAlone() {
    byte[] current = cents().write(new Cents(5));

    assertThat(cents().read(message(Euros.class).write(new Euros(5)))).isEqualTo(new Cents(500));
    assertThat(cents().read(current)).isEqualTo(new Cents(5));
    assertThat(cents().read(Stored.ofNull())).isNull();
    assertThat(Stored.jsonWithVersion(current)).isEqualTo(json("{'@version':2,'amount':5}"));
    assertWaits(() -> message(Cents.class).read(current), "2 migrations");
  }

  @Test
  void aMigrationDropsNothingUnseen() {
    record Loose(Object value) {}
    ValueCodec state = state(new Cents(0), migration(state(new Euros(0)), old -> new Cents(1)));
    ValueCodec loose = message(Loose.class, migration(message(Euros.class), Loose::new));

    assertWaits(() -> cents().read(stored("{'amount':1,'note':2}")), "migration 1", "\"note\"");
    assertWaits(() -> state.read(stored("{'amount':1,'note':2}")), "migration 1", "\"note\"");
    assertWaits(() -> loose.read(stored("{'amount':1}")), "migration 1", "\"value\"");
  }

  @Test
  void aFieldThatIsNamedLikeAVersionOrATagIsOnlyData() {
    record Log(@JsonProperty("@version") int version, @JsonProperty("@type") String type) {}
    Map<String, Object> document = Map.of("@version", 1, "@type", "a");

    assertThat(entry(Map.class).read(entry(Map.class).write(document))).isEqualTo(document);
    assertThat(entry(Log.class).read(entry(Map.class).write(document))).isEqualTo(new Log(1, "a"));
  }
}
