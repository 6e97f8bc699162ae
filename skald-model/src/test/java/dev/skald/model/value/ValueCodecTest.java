package dev.skald.model.value;

import static dev.skald.model.value.Codecs.message;
import static dev.skald.model.value.Codecs.shown;
import static dev.skald.model.value.Codecs.state;
import static dev.skald.model.value.Codecs.stored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.api.App;
import dev.skald.api.Unknown;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Output;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonNaming;

/** A value comes back as it was stored, or is refused before it is. */
@SuppressWarnings({"ArrayRecordComponent", "NullAway", "NullOptional", "UnusedMethod"})
class ValueCodecTest {
  record Line(String sku, long quantity) {}

  record Index(Map<String, Integer> byName) {}

  @SuppressWarnings("unchecked")
  private static <T> T roundTrip(T value) {
    ValueCodec codec = message(value.getClass());
    return (T) codec.read(codec.write(value));
  }

  private static void assertStoredAs(Object value, String json) {
    assertThat(shown(message(value.getClass()).write(value))).isEqualTo(json);
    assertThat(roundTrip(value)).isEqualTo(value);
  }

  private static void assertRefused(Object value, String... words) {
    assertThatThrownBy(() -> message(value.getClass()).write(value))
        .isInstanceOf(UnstorableException.class)
        .hasMessageContainingAll(words);
  }

  private static void assertTypeRefused(Class<?> type, String... words) {
    assertThatThrownBy(() -> message(type))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll(words);
  }

  @Test
  void aValueIsJsonBehindAHeader() {
    assertThat(message(Line.class).write(new Line("a", -12)))
        .startsWith(4, 0)
        .isEqualTo(stored("{'sku':'a','quantity':-12}"));
  }

  @Test
  void aValueIsWrittenToAndReadFromASliceOfABuffer() {
    record Box(Object content) {}
    ValueCodec codec = message(Box.class);
    Output out = new Output(4).u8('7');
    codec.write(new Box(12), out, null);
    int end = out.size();
    assertThatThrownBy(() -> codec.write(new Box(List.of("a", Instant.EPOCH)), out, null))
        .isInstanceOf(UnstorableException.class);
    assertThat(out.size()).as("a refused value leaves nothing behind").isEqualTo(end);
    message(Long.class).write(34L, out, null);
    out.u8('5');

    assertThat(codec.read(out.array(), 1, end - 1, null)).isEqualTo(new Box(12));
    assertThat(message(Long.class).read(out.array(), end, out.size() - end - 1, null))
        .isEqualTo(34L);
  }

  @Test
  void aValueThatIsCutShortIsNeverRead() {
    record Cart(List<Line> lines, Map<String, Boolean> flags, Object any) {}
    ValueCodec codec = message(Cart.class);
    byte[] whole = codec.write(new Cart(List.of(new Line("\"é", 12)), Map.of("a", true), 5L));
    for (int length = Stored.HEADER; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> codec.read(cut)).isInstanceOf(UnreadableException.class);
    }
  }

  enum Grade {
    @JsonProperty("good")
    GOOD,
    FINE {
      @Override
      public String toString() {
        return "ok";
      }
    };

    @JsonValue
    String label() {
      return "the same for both";
    }
  }

  @Test
  void onlyNamesTagsAndIgnoredFieldsAreTakenFromJacksonsAnnotations() {
    record Sku(@JsonValue String code) {}
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Visit(
        @JsonFormat(pattern = "yyyy") LocalDateTime seenAt,
        @JsonProperty("n") int count,
        List<Grade> grades,
        Sku sku) {
      @JsonProperty
      int derived() {
        return 1;
      }
    }

    assertStoredAs(
        new Visit(LocalDateTime.of(2030, 1, 2, 3, 4), 0, List.of(Grade.values()), new Sku("a")),
        "{'seen_at':'2030-01-02T03:04','n':0,'grades':['good','FINE'],'sku':{'code':'a'}}");
  }

  sealed interface Payment {}

  sealed interface ByCard extends Payment {}

  @JsonTypeName("paid")
  record Paid(String id) implements ByCard {}

  record Free() implements Payment {}

  enum Voucher implements Payment {
    GIFT
  }

  @JsonSubTypes(@JsonSubTypes.Type(value = Listed.class, name = "listed"))
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = Fallback.class)
  interface Open {}

  record Fallback() implements Open {}

  record Listed() implements Open {}

  record Unlisted() implements Open {}

  sealed interface Tree<T> {}

  record Leaf<T>(T value) implements Tree<T> {}

  record Fork<T>(Tree<T> left, Tree<T> right) implements Tree<T> {}

  @Test
  void aMemberOfASealedInterfaceHasItsTagFirst() {
    record Order(List<Payment> payments, Open open) {}
    record Forest(Tree<Line> tree) {}

    assertStoredAs(
        new Order(List.of(new Paid("a"), new Free(), Voucher.GIFT), new Listed()),
        "{'payments':[{'@type':'paid','id':'a'},{'@type':'Free'},{'@type':'Voucher','@value':'GIFT'}],'open':{'@type':'listed'}}");
    assertStoredAs(
        new Order(null, new Fallback()), "{'payments':null,'open':{'@type':'Fallback'}}");
    assertRefused(new Order(List.of(), new Unlisted()), "\"open\"", "Unlisted");
    Forest forest = new Forest(new Fork<>(new Leaf<>(new Line("a", 1)), new Leaf<>(null)));
    assertThat(roundTrip(forest)).isEqualTo(forest);
  }

  static final class Money {
    final long cents;

    Money(long cents) {
      this.cents = cents;
    }
  }

  record Wallet(Money balance, Map<Money, List<Money>> change) {}

  record Endless<T>(Optional<Endless<List<T>>> next) {}

  @Test
  void anyOtherClassIsRefusedAtStartUpWithItsFieldAndTheLineThatDeclaresIt() {
    record Rules(Map<String, List<Optional<Pattern>>> patterns) {}
    record Extras(@JsonIgnore Map<String, Object> more) {
      @JsonAnyGetter
      Map<String, Object> any() {
        return more;
      }
    }
    record Unordered(SortedSet<Line> lines) {}
    record Dated(@JsonDeserialize(contentAs = Instant.class) List<Object> times) {}
    record Twice(int a, @JsonProperty("a") int b) {}

    assertTypeRefused(Wallet.class, "Wallet.balance", "app.storeAs(Money.class, String.class,");
    assertTypeRefused(Rules.class, "Rules.patterns", "java.util.regex.Pattern");
    assertTypeRefused(Extras.class, "Extras.more", "@JsonIgnore");
    assertTypeRefused(Unordered.class, "Unordered.lines", "Line must be Comparable");
    assertTypeRefused(Dated.class, "Dated.times", "in place of Object");
    assertTypeRefused(Twice.class, "Twice.b");
    assertTypeRefused(Endless.class, "Endless.next", "no end");
  }

  @Test
  void aDeclaredClassIsStoredAsItsFunctionsSay() {
    App app = App.named("a");
    App sound = app.storeAs(Money.class, Long.class, money -> money.cents, Money::new);
    App unsound = app.storeAs(Money.class, Long.class, money -> money.cents, n -> new Money(2 * n));
    Wallet empty = new Wallet(new Money(0), Map.of());
    ValueCodec codec = state(ValueTypes.with(sound.conversions()), empty);

    byte[] bytes = codec.write(new Wallet(new Money(5), Map.of()));
    assertThat(shown(bytes)).isEqualTo("{'balance':5,'change':{}}");
    assertThat(((Wallet) codec.read(bytes)).balance.cents).isEqualTo(5);
    Wallet keyed = new Wallet(null, Map.of(new Money(3), List.of(new Money(1))));
    assertThat(shown(codec.write(keyed))).isEqualTo("{'balance':null,'change':{'3':[1]}}");
    assertThatThrownBy(() -> state(ValueTypes.with(unsound.conversions()), empty).write(keyed))
        .hasMessageContainingAll("\"change\"", "don't undo each other");
  }

  @Test
  void aConstructorMayNormalizeButNotAlterWhatItHasMade() {
    record Price(long cents) {
      Price {
        cents *= 100;
      }
    }
    record Basket(List<Price> prices) {}
    record Log(List<String> lines) {
      Log {
        lines.add("opened");
      }
    }
    record Ranking(List<String> names, SortedSet<String> tags) {
      Ranking {
        Collections.sort(names);
        names = List.copyOf(names);
        SortedSet<String> anyCase = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        anyCase.addAll(tags);
        tags = anyCase;
      }
    }
    Log log = new Log(new ArrayList<>());

    assertRefused(new Basket(List.of(new Price(1))), "\"prices[0].cents\"", "constructor");
    assertRefused(log, "\"lines\"");
    assertThat(log.lines).as("the check changes nothing").hasSize(1);
    assertStoredAs(
        new Ranking(new ArrayList<>(List.of("b", "a")), new TreeSet<>(Set.of("B", "a"))),
        "{'names':['a','b'],'tags':['a','B']}");
  }

  @Test
  void aFieldIsStoredWhateverItsAccessorShows() {
    record Card(String number) {
      @Override
      public String number() {
        return "****";
      }
    }

    assertThat(roundTrip(new Card("4242")).number).isEqualTo("4242");
  }

  @Test
  void aCollectionKeepsItsOrderAndGoesOnSorting() {
    record Shelf(
        Set<String> sorted,
        Set<String> asAdded,
        Optional<Map<Long, Long>> levels,
        Map<Grade, Long> byGrade,
        EnumSet<Grade> grades,
        Map<Line, String> byLine) {}
    Shelf shelf =
        new Shelf(
            new TreeSet<>(Set.of("b", "c")),
            new LinkedHashSet<>(List.of("c", "b")),
            Optional.of(new TreeMap<>(Map.of(50L, 1L))),
            Map.of(Grade.GOOD, 1L),
            EnumSet.noneOf(Grade.class),
            Map.of(new Line("a", 1), "x"));

    assertStoredAs(
        shelf,
        "{'sorted':['b','c'],'asAdded':['c','b'],'levels':{'50':1},'byGrade':{'good':1},'grades':[],'byLine':[[{'sku':'a','quantity':1},'x']]}");
    Shelf back = roundTrip(shelf);
    assertThat(back.sorted).isExactlyInstanceOf(TreeSet.class);
    assertThat(back.asAdded).isExactlyInstanceOf(LinkedHashSet.class);
    assertThat(back.levels).containsInstanceOf(TreeMap.class);
    assertThat(back.byGrade).isExactlyInstanceOf(EnumMap.class);
  }

  @Test
  void anOrderOrAKindOfCollectionThatWouldBeLostIsRefused() {
    record Tags(List<Set<String>> tags) {}
    record Book(Queue<Long> queue, Collection<Long> any, ConcurrentMap<Long, Long> levels) {}
    record Heap(PriorityQueue<Long> queue) {}

    assertRefused(
        new Index(new TreeMap<>(String.CASE_INSENSITIVE_ORDER)), "\"byName\"", "comparator");
    assertRefused(new Tags(List.of(new TreeSet<>(Comparator.reverseOrder()))), "\"tags[0]\"");
    assertRefused(new Book(new PriorityQueue<>(), null, null), "\"queue\"", "PriorityQueue");
    assertRefused(new Book(new ArrayDeque<>(), Set.of(1L), null), "\"any\"");
    assertRefused(new Book(null, null, new ConcurrentSkipListMap<>()), "\"levels\"");
    assertThat(roundTrip(new Heap(new PriorityQueue<>(List.of(3L, 1L)))).queue.peek()).isEqualTo(1);
  }

  @Test
  void anIgnoredComponentIsRefusedByItsDeclaration() {
    record Card(int loads, @JsonIgnore long cents) {}
    record Purse(Map<String, List<Card>> cards) {}
    record Name(String text, int length) {
      @JsonIgnore
      @Override
      public int length() {
        return text.length();
      }
    }
    record Kept(@JsonIgnore(false) long cents) {
      @JsonIgnore
      @SuppressWarnings("UnusedMethod") // It only has to be declared.
      boolean isEmpty() {
        return cents == 0;
      }
    }

    assertTypeRefused(Purse.class, "Card.cents", "@JsonIgnore", "Make it a method");
    assertTypeRefused(Name.class, "Name.length", "@JsonIgnore");
    assertThat(roundTrip(new Kept(5))).isEqualTo(new Kept(5));
  }

  @Test
  void keysThatJsonCannotHoldAreRefused() {
    assertRefused(new Index(Collections.singletonMap(null, 1)), "null key");
    assertRefused(new Index(Map.of("€".repeat(342), 1)), "1024 bytes");
    assertThat(roundTrip(new Index(Map.of("€".repeat(341), 1))).byName).hasSize(1);
  }

  @Test
  void anObjectHoldsJsonsOwnValuesAndANumberKeepsItsClass() {
    record Loose(Object any, Number number, JsonNode tree) {}
    for (Number number :
        List.<Number>of(
            5,
            5L,
            1L << 40,
            0.1,
            -0.0,
            Double.NaN,
            0.1f,
            (short) 5,
            (byte) 5,
            BigInteger.TEN,
            BigDecimal.TEN,
            new BigDecimal("1.50"))) {
      Loose loose = new Loose(Map.of("a", List.of(number, "x", true)), number, null);
      assertThat(roundTrip(loose)).isEqualTo(loose);
    }
    assertStoredAs(
        new Loose(5L, 0.5, Json.tree(Codecs.json("{'a':[1.10,null]}"))),
        "{'any':5,'number':0.5,'tree':{'a':[1.10,null]}}");
    assertThat(roundTrip(new Loose(null, null, Json.tree(Codecs.json("null")))).tree.isNull())
        .isTrue();
    assertRefused(new Loose(Map.of("at", Instant.EPOCH), 1, null), "\"any.at\"", "Instant");
    assertRefused(new Loose(new Line("a", 1), 1, null), "\"any\"", "Line");
    assertRefused(new Loose(Map.of(1, 1), 1, null), "\"any\"");
    assertRefused(new Loose(1, BigInteger.TEN.pow(1000), null), "too many digits");
  }

  @Test
  void aValueThatHoldsItselfIsRefused() {
    record Loose(List<Object> items) {}
    List<Object> cycle = new ArrayList<>();
    cycle.add(cycle);

    assertRefused(new Loose(cycle), "nested too deeply");
  }

  @Test
  void theDeepestValueFitsInASmallStack() throws Exception {
    record Chain(@Nullable Chain next, Set<Line> lines) {}
    FutureTask<Object> task =
        new FutureTask<>(
            () -> {
              Chain chain = null;
              for (int depth = 2; depth < ValueWriter.MAX_DEPTH; depth++) {
                chain = new Chain(chain, Set.of(new Line("a", depth)));
              }
              assertRefused(new Chain(chain, Set.of()), "nested too deeply");
              return roundTrip(chain).lines;
            });
    new Thread(null, task, "deep", 1 << 20).start();

    assertThat(task.get()).isEqualTo(Set.of(new Line("a", ValueWriter.MAX_DEPTH - 1)));
  }

  @Test
  void aSetWhoseMembersLackEqualsMayBeCopiedInAnotherOrder() {
    record Scan(byte[] pixels) {}
    record Album(Set<Scan> scans) {
      Album {
        scans = Set.copyOf(scans);
      }
    }
    Set<Scan> scans = new LinkedHashSet<>();
    for (int i = 0; i < 50; i++) {
      scans.add(new Scan(new byte[] {(byte) (i / 2)}));
    }

    assertThat(roundTrip(new Album(scans)).scans).hasSize(50);
  }

  @Test
  void halfOfASurrogatePairIsKeptButNeverShown() {
    Line line = new Line("é😀\n\1\ud83d", 1);

    assertThat(roundTrip(line)).isEqualTo(line);
    byte[] json = Json.validText(Stored.json(message(Line.class).write(line)));
    assertThat(Json.read(json, Line.class).sku).isEqualTo("é😀\n\1\ufffd");
  }

  @Test
  void optionalsKeepWhatTheyHold() {
    record Maybe(Optional<Optional<String>> nested, Optional<Void> ran) {}
    Optional<Void> ran = Optional.of((Void) NoResult.INSTANCE);

    assertStoredAs(new Maybe(Optional.of(Optional.empty()), ran), "{'nested':null,'ran':true}");
    assertThat(roundTrip(new Maybe(null, null)))
        .isEqualTo(new Maybe(Optional.empty(), Optional.empty()));
  }

  @Test
  void anUnknownThatTheApplicationMadeUpIsRefused() {
    record Item(int count, Unknown rest) {}

    assertRefused(new Item(1, new Unknown("\"a\":1}")), "malformed");
    assertRefused(new Item(1, new Unknown("\"count\":2")), "count");
    assertThat(roundTrip(new Item(1, null))).isEqualTo(new Item(1, Unknown.NONE));
  }

  @Test
  void aValueWithNoDeclaredTypeIsReadAsOne() {
    record Result(List<Payment> payments, Map<Grade, Set<Line>> lines, Optional<Long> total) {}
    Map<String, Object> loose = new LinkedHashMap<>();
    loose.put("payments", List.of(new Paid("a")));
    loose.put("lines", Map.of(Grade.FINE, Set.of(new Line("a", 1))));
    loose.put("total", Optional.of(5L));

    assertThat(message(Result.class).read(ValueCodec.writeUndeclared(ValueTypes.PLAIN, loose, 0)))
        .isEqualTo(
            new Result(
                List.of(new Paid("a")),
                Map.of(Grade.FINE, Set.of(new Line("a", 1))),
                Optional.of(5L)));
    byte[] paid = ValueCodec.writeUndeclared(ValueTypes.PLAIN, new Paid("a"), 0);
    assertThat(message(Paid.class).read(paid)).isEqualTo(new Paid("a"));
    assertThatThrownBy(() -> message(Free.class).read(paid)).hasMessageContaining("is paid");
    Index anyCase = new Index(new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
    assertThatThrownBy(() -> ValueCodec.writeUndeclared(ValueTypes.PLAIN, List.of(anyCase), 0))
        .hasMessageContaining("comparator");
  }

  @Test
  void aResultCanHaveAnotherFormForClients() {
    ValueCodec codec = message(Line.class);
    byte[] stored = codec.write(new Line("a", 1));
    byte[] both = Stored.shownAs(stored, Codecs.json("'a x 1'"));

    assertThat(Stored.shownAs(stored, Stored.json(stored))).isEqualTo(stored);
    assertThat(shown(both)).isEqualTo("'a x 1'");
    assertThat(codec.read(both)).isEqualTo(new Line("a", 1));
    assertThatThrownBy(() -> codec.read(Stored.shownAs(new byte[0], Stored.json(stored))))
        .isInstanceOf(UnreadableException.class);
  }

  @Test
  void onlyAValueThatCannotChangeIsShared() {
    record Frozen(List<Line> lines, Optional<Instant> at, Map<String, List<String>> tags) {}

    assertThat(
            Immutability.holds(
                new Frozen(List.of(new Line("a", 1)), Optional.of(Instant.EPOCH), Map.of())))
        .isTrue();
    assertThat(
            Immutability.holds(
                new Frozen(List.of(), Optional.empty(), Map.of("a", new ArrayList<>()))))
        .isFalse();
  }
}
