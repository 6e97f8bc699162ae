package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.api.App;
import dev.skald.core.model.Catalog;
import dev.skald.core.model.ObjectModel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;

/** An older build changes a value to which a newer one has added the field {@code x}. */
class UnknownFieldsTest {
  record Line(String sku, int count) {}

  record Cart(List<Line> lines, Map<String, Line> saved, Optional<Line> last) {
    Cart with(Line... others) {
      return new Cart(List.of(others), saved, last);
    }

    Line line(int index) {
      return lines.get(index);
    }
  }

  record Pocket(long cents) {}

  record Purse(Pocket a, Pocket b, List<Pocket> due) {}

  private static final Line C = new Line("c", 1);
  private static final String TWO_LINES =
      "{'lines':[{'sku':'a','count':1,'x':1},{'sku':'b','count':1,'x':2}],'saved':{},'last':null}";
  private static final String PURSE =
      "{'a':{'cents':100,'x':'ada'},'b':{'cents':0,'x':'bob'},"
          + "'due':[{'cents':5,'x':'gas'},{'cents':5,'x':'rent'}]}";

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static String text(byte[] json) {
    return new String(json, UTF_8).replace('"', '\'').strip();
  }

  private static <T> String turn(Class<T> type, String stored, UnaryOperator<T> handler) {
    Codec<T> codec = Codec.withoutDefaults(type);
    UnknownFields unknown = new UnknownFields();
    T value = codec.fromStore(Seal.add(json(stored)), unknown.at("state"));
    byte[] written = codec.toStore(handler.apply(value), unknown.at("state"));
    unknown.requireAllKept();
    return text(written);
  }

  private static String turn(String stored, UnaryOperator<Cart> handler) {
    return turn(Cart.class, stored, handler);
  }

  private static void assertWaits(ThrowingCallable turn) {
    assertThatThrownBy(turn)
        .isInstanceOf(UnreadableException.class)
        .hasMessageContaining("fields that this build lacks");
  }

  @Test
  void theyStayUnderTheSameFieldOrKeyWithEveryDigit() {
    String stored =
        "{'lines':[],'saved':{'a/b':{'sku':'a','count':1,'x':[1.10,-0.0,1.0E10]}},'last':{'sku':'b','count':1,'x':{}},'x':'top'}";
    assertThat(
            turn(
                stored,
                cart ->
                    new Cart(
                        List.of(), Map.of("a/b", new Line("a", 2)), Optional.of(new Line("b", 2)))))
        .isEqualTo(stored.replace("'count':1", "'count':2"));
  }

  @Test
  void aChangedRecordIsNotTakenForAnotherThatLookedSo() {
    assertThat(turn(Purse.class, PURSE, p -> new Purse(new Pocket(0), new Pocket(100), p.due)))
        .startsWith("{'a':{'cents':0,'x':'ada'},'b':{'cents':100,'x':'bob'}");
    assertThat(turn(Purse.class, PURSE, p -> new Purse(p.b, p.a, p.due.subList(1, 2))))
        .isEqualTo(
            "{'a':{'cents':0,'x':'bob'},'b':{'cents':100,'x':'ada'},'due':[{'cents':5,'x':'rent'}]}");
  }

  @Test
  void theyFollowAnItemThatMovesOrChanges() {
    assertThat(turn(TWO_LINES, cart -> cart.with(cart.line(1), new Line("a", 9), C)))
        .contains(
            "[{'sku':'b','count':1,'x':2},{'sku':'a','count':9,'x':1},{'sku':'c','count':1}]");
    assertThat(
            turn(
                TWO_LINES,
                cart ->
                    new Cart(List.of(cart.line(1)), Map.of("k", cart.line(0)), Optional.empty())))
        .contains("[{'sku':'b','count':1,'x':2}]", "{'k':{'sku':'a','count':1,'x':1}}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRecordThatHasNoneGetsNoneFromTheOneThatItReplaces(boolean readFirst) {
    Codec<Line> codec = Codec.withoutDefaults(Line.class);
    UnknownFields unknown = new UnknownFields();
    byte[] plain = json("{'sku':'a','count':1}");
    Line early = readFirst ? codec.fromStore(plain, unknown.at("a")) : null;
    codec.fromStore(json("{'sku':'b','count':1,'x':2}"), unknown.at("b"));
    Line moved = readFirst ? early : codec.fromStore(plain, unknown.at("a"));

    assertThat(text(codec.toStore(moved, unknown.at("b")))).isEqualTo(text(plain));
    unknown.requireAllKept();
  }

  @Test
  void theyGoWithAnItemThatIsRemovedAndNoOtherItemGetsThem() {
    assertThat(turn(TWO_LINES, cart -> cart.with(cart.line(1))))
        .contains("[{'sku':'b','count':1,'x':2}]");
    assertThat(turn(TWO_LINES, cart -> cart.with(cart.line(0), cart.line(1), new Line("a", 1))))
        .contains("'x':1},{'sku':'b','count':1,'x':2},{'sku':'a','count':1}]");
  }

  @Test
  void aTurnFailsRatherThanGuessWhatBecameOfARecord() {
    assertWaits(() -> turn(TWO_LINES, cart -> cart.with(C, cart.line(1))));
    assertWaits(() -> turn(TWO_LINES, cart -> cart.with(cart.line(1), C)));
    assertWaits(() -> turn(TWO_LINES, cart -> cart.with(C, cart.line(1), new Line("a", 9))));
    assertWaits(() -> turn(TWO_LINES, cart -> cart.with(new Line("b", 2), new Line("a", 2))));
    assertWaits(
        () ->
            turn(
                TWO_LINES,
                cart -> new Cart(List.of(cart.line(1)), Map.of("k", new Line("a", 2)), cart.last)));
    assertWaits(
        () ->
            turn(
                Purse.class,
                PURSE,
                p -> new Purse(p.a, p.b, List.of(new Pocket(5), p.due.get(1)))));
    assertWaits(() -> turn(Purse.class, PURSE, p -> new Purse(new Pocket(0), p.a, p.due)));
    Pocket empty = new Pocket(0);
    assertWaits(() -> turn(Purse.class, PURSE, p -> new Purse(empty, empty, p.due)));
  }

  @Test
  void aTurnFailsIfASetHasLostAnItemThatDiffersOnlyInThem() {
    record Booked(Set<Pocket> seats) {}
    for (String seats :
        List.of("{'cents':1,'x':1},{'cents':1,'x':2}", "{'cents':1,'x':1},{'cents':1}")) {
      assertWaits(() -> turn(Booked.class, "{'seats':[" + seats + "]}", same -> same));
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
  sealed interface Method {}

  record Card(String number) implements Method {}

  @Test
  void aTypeTagDoesNotIdentifyAnItem() {
    record Methods(List<Method> all) {}
    String stored = "{'all':[{'kind':'Card','number':'1111','x':'ada'}]}";

    assertThat(turn(Methods.class, stored, same -> same)).isEqualTo(stored);
    assertWaits(() -> turn(Methods.class, stored, old -> new Methods(List.of(new Card("2222")))));
  }

  @Test
  void theyFollowAnEntryToAnotherKey() {
    Codec<Line> codec = Codec.withoutDefaults(Line.class);
    byte[] stored = json("{'sku':'a','count':1,'x':1}");
    UnknownFields moving = new UnknownFields();
    Line line = codec.fromStore(stored, moving.at("old"));
    moving.at("old").remove();
    assertThat(text(codec.toStore(line, moving.at("new")))).isEqualTo(text(stored));
    moving.requireAllKept();

    UnknownFields changing = new UnknownFields();
    codec.fromStore(stored, changing.at("old"));
    codec.toStore(new Line("a", 2), changing.at("new"));
    changing.at("old").remove();
    assertWaits(changing::requireAllKept);
  }

  @JsonIgnoreProperties(ignoreUnknown = true)
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Lenient(long cents, @JsonIgnoreProperties(ignoreUnknown = true) Pocket spare) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  static final class LenientClass {
    public long cents;
  }

  static final class OrdinaryClass {
    public long cents;
  }

  @Test
  void ignoreUnknownDoesNotEraseThem() {
    assertThat(
            turn(
                Lenient.class,
                "{'w':0,'cents':1,'spare':{'cents':2,'x':3},'x':700}",
                old -> new Lenient(5, new Pocket(6))))
        .isEqualTo("{'cents':5,'spare':{'cents':6,'x':3},'w':0,'x':700}");
    assertThat(turn(LenientClass.class, "{'cents':1,'x':2}", same -> same))
        .isEqualTo("{'cents':1,'x':2}");
    assertThatThrownBy(() -> turn(OrdinaryClass.class, "{'cents':1,'x':2}", same -> same))
        .isInstanceOf(UnreadableException.class);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, defaultImpl = Cash.class)
  sealed interface Payment {}

  record Cash(long cents) implements Payment {}

  enum Status {
    OPEN,
    @JsonEnumDefaultValue
    OTHER
  }

  enum Tier {
    BASIC;

    @JsonCreator
    static Tier of(String name) {
      return BASIC;
    }
  }

  @Test
  void anApplicationsOwnFallbackDoesNotEraseANewerBuildsConstant() {
    record Member(Tier tier, int visits) {}
    String written;
    try {
      written = turn(Member.class, "{'tier':'GOLD','visits':0}", old -> new Member(old.tier, 1));
    } catch (UnreadableException waits) {
      return;
    }
    assertThat(written).isEqualTo("{'tier':'GOLD','visits':1}");
  }

  /** The turn must wait for the newer build, or leave the value as it was. */
  private static <T> void assertKept(Class<T> type, String stored) {
    String written;
    try {
      written = turn(type, stored, same -> same);
    } catch (UnreadableException waits) {
      return;
    }
    assertThat(written).isEqualTo(stored);
  }

  interface Tender {}

  record Coins(long cents) implements Tender {}

  static final class Sale {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = Coins.class)
    @JsonSubTypes(@JsonSubTypes.Type(value = Coins.class, name = "Coins"))
    public Tender payment = new Coins(0);
  }

  @Test
  void norDoesTheDefaultImplOfAField() {
    String known = "{'payment':{'@type':'Coins','cents':1}}";

    assertThat(turn(Sale.class, known, same -> same)).isEqualTo(known);
    for (int again = 0; again < 2; again++) { // Jackson remembers what it has taken a tag for.
      assertKept(Sale.class, "{'payment':{'@type':'Voucher','cents':1}}");
    }
  }

  @Test
  void norAnEnumsFallbackInAFieldWithItsOwnFormat() {
    record Member(@JsonFormat(shape = JsonFormat.Shape.STRING) Tier tier) {}

    assertKept(Member.class, "{'tier':'GOLD'}");
  }

  record Grade(@JsonValue String name) {
    @JsonCreator
    static Grade of(String name) {
      return new Grade(name.equals("basic") ? name : "other");
    }
  }

  @Test
  void norTheFallbackOfATypeThatIsNoEnum() {
    record Member(Grade grade) {}

    assertKept(Member.class, "{'grade':'gold'}");
  }

  @Test
  void aRecordOfTheInitialStateDoesNotTakeTheFieldsOfOneThatItReplaces() {
    record Template(Pocket blank) {}
    ObjectModel model =
        new Catalog(App.named("shop").object("t", new Template(new Pocket(0))))
            .objectOf(Template.class);
    Codec<Pocket> entries = Codec.withoutDefaults(Pocket.class);
    UnknownFields unknown = new UnknownFields();
    Template state = (Template) model.read(0, new byte[0], unknown.at("state"));
    entries.fromStore(json("{'cents':5,'x':'ada'}"), unknown.at("entry"));

    assertThat(text(entries.toStore(state.blank(), unknown.at("entry")))).isEqualTo("{'cents':0}");
  }

  enum Size {
    @JsonProperty("s")
    SMALL,
    LARGE,
    OTHER;

    @JsonCreator
    static Size of(String name) {
      return name.equals("s") ? SMALL : Set.of("LARGE", "BIG").contains(name) ? LARGE : OTHER;
    }
  }

  static final class FirstTier extends ValueDeserializer<Tier> {
    @Override
    public Tier deserialize(JsonParser parser, DeserializationContext context) {
      return Tier.BASIC;
    }
  }

  @Test
  void aFormerNameIsReadButNoFallbackIsTakenForAKeyOrThroughADeserializer() {
    record Stock(List<Size> sizes, Map<Size, Integer> counts) {}
    record Member(@JsonDeserialize(using = FirstTier.class) Tier tier) {}

    assertThat(turn(Stock.class, "{'sizes':['s','BIG','OTHER'],'counts':{'OTHER':1}}", s -> s))
        .isEqualTo("{'sizes':['s','LARGE','OTHER'],'counts':{'OTHER':1}}");
    assertThatThrownBy(() -> turn(Stock.class, "{'sizes':[],'counts':{'HUGE':1}}", s -> s))
        .isInstanceOf(UnreadableException.class);
    assertThat(turn(Member.class, "{'tier':'BASIC'}", m -> m)).isEqualTo("{'tier':'BASIC'}");
    assertThatThrownBy(() -> turn(Member.class, "{'tier':'GOLD'}", m -> m))
        .isInstanceOf(UnreadableException.class);
  }

  @Test
  void aFieldThatAnEarlierFormatOmittedIsStillNullAfterAnOlderBuildsTurn() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Older(int visits) {}
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Newer(int visits, @Nullable String coupon) {}
    Codec<Older> older = Codec.withDefaults(new Older(0));
    Codec<Newer> newer = Codec.withDefaults(new Newer(0, "WELCOME"));
    byte[] spent = json("{'visits':0}");
    assertThat(newer.fromStore(spent)).isEqualTo(new Newer(0, null));

    UnknownFields.Place place = new UnknownFields().at("state");
    byte[] visited = older.toStore(new Older(older.fromStore(spent, place).visits + 1), place);

    assertThat(newer.fromStore(visited)).isEqualTo(new Newer(1, null));

    // Had no build had a coupon yet, it would be an added field.
    assertThat(newer.fromStore(Codec.withEveryField(visited))).isEqualTo(new Newer(1, "WELCOME"));
  }

  @Test
  void aFallbackDoesNotEraseANewerBuildsTagOrConstant() {
    record Order(
        Payment payment,
        @JsonFormat(with = JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
            Status status) {}

    for (String stored :
        List.of(
            "{'payment':{'@type':'Voucher','cents':1},'status':'OPEN'}",
            "{'payment':{'@type':'Cash','cents':1},'status':'PAID'}")) {
      assertThatThrownBy(() -> turn(Order.class, stored, same -> same))
          .isInstanceOf(UnreadableException.class);
    }
    assertThat(turn(Order.class, "{'payment':{'cents':1},'status':'OPEN'}", same -> same))
        .isEqualTo("{'payment':{'@type':'Cash','cents':1},'status':'OPEN'}");
  }

  @Test
  void ignoreUnknownHidesNeitherARenameNorAFieldThatAMigrationWouldDrop() {
    Codec<Lenient> codec = Codec.of(Lenient.class);

    assertThatThrownBy(() -> codec.fromStore(json("{'euros':1}")))
        .hasMessageContaining("a renamed field needs a migration");
    assertThatThrownBy(() -> codec.fromStoreExactly(json("{'cents':1,'x':1}")))
        .hasMessageContaining("\"x\" is unknown");
    assertThat(codec.fromClient(json("{'cents':1,'spare':{'cents':2},'x':1}")).cents()).isOne();
  }

  private static Cart get(String stored, UnknownFields turn) {
    return Codec.withoutDefaults(Cart.class).fromStore(Seal.add(json(stored)), turn.at("current"));
  }

  private static String put(Cart cart, String key, UnknownFields turn) {
    return text(Codec.withoutDefaults(Cart.class).toStore(cart, turn.at(key)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aRecordThatMovesLendsNothingHoweverOftenItWasRead(int copy) {
    String stored = "{'lines':[],'saved':{},'last':{'sku':'a','count':1,'x':1}}";
    UnknownFields turn = new UnknownFields();
    List<Cart> copies = List.of(get(stored, turn), get(stored, turn), get(stored, turn));

    put(copies.get(copy).with(), "previous", turn);
    put(new Cart(List.of(), Map.of(), Optional.of(C)), "current", turn);

    assertWaits(turn::requireAllKept);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anEntryThatWasReadTwiceMayBeChanged(int copy) {
    UnknownFields turn = new UnknownFields();
    Cart cart = List.of(get(TWO_LINES, turn), get(TWO_LINES, turn)).get(copy);

    assertThat(put(cart.with(cart.line(0), new Line("b", 9)), "current", turn))
        .isEqualTo(TWO_LINES.replace("'count':1,'x':2", "'count':9,'x':2"));
    turn.requireAllKept();
  }

  @Test
  void soMayOneThatWasWrittenBackAndReadAgain() {
    UnknownFields turn = new UnknownFields();
    Cart cart = get(put(get(TWO_LINES, turn), "current", turn), turn);

    assertThat(put(cart.with(cart.line(0), new Line("b", 9)), "current", turn))
        .isEqualTo(TWO_LINES.replace("'count':1,'x':2", "'count':9,'x':2"));
    turn.requireAllKept();
  }
}
