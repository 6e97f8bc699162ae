package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.api.Added;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Date;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/** A value comes back as it was stored, or is refused before it is. */
class StoredValuesTest {
  record Limits(int low, int high) {}

  record Wallet(long balance, List<String> cards) {}

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  @SuppressWarnings("unchecked")
  private static <T> T roundTrip(T value) {
    Codec<T> codec = Codec.of((Class<T>) value.getClass()).storable();
    return codec.fromStore(codec.toStore(value));
  }

  private static void assertRefused(Object value, String... words) {
    assertThatThrownBy(() -> roundTrip(value))
        .isInstanceOf(BadJsonException.class)
        .hasMessageContainingAll(words);
  }

  @Test
  void eachOlderObjectGetsItsOwnCopyOfAnAddedField() {
    Wallet initial = new Wallet(0, new ArrayList<>());
    Codec<Wallet> codec = Codec.withDefaults(initial);

    codec.fromStore(json("{'balance':1}")).cards().add("Ann's card");
    initial.cards().add("a later change");

    assertThat(codec.fromStore(json("{'balance':2}")).cards()).isEmpty();
  }

  @Test
  void aFieldAddedInsideAnOptionalOrAMapComesFromTheSamePlaceInTheInitialState() {
    record State(Optional<Limits> daily, Map<String, Limits> named) {}
    Codec<State> codec =
        Codec.withDefaults(new State(Optional.of(new Limits(1, 9)), Map.of("a", new Limits(1, 8))));

    assertThat(codec.fromStore(json("{'daily':{'low':2},'named':{'a':{'low':3}}}")))
        .isEqualTo(new State(Optional.of(new Limits(2, 9)), Map.of("a", new Limits(3, 8))));
    assertThatThrownBy(() -> codec.fromStore(json("{'named':{'b':{'low':3}}}")))
        .hasMessageContainingAll("\"named.b.high\"", "@Added");
  }

  @Test
  void stateIsNeverGivenAGuessedValue() {
    record State(List<Limits> past, Optional<Limits> daily) {}
    Codec<State> codec = Codec.withDefaults(new State(List.of(new Limits(7, 7)), Optional.empty()));

    assertThatThrownBy(() -> codec.fromStore(json("{'past':[{'low':3}]}")))
        .hasMessageContainingAll("\"past[0].high\"", "@Added");
    assertThatThrownBy(() -> codec.fromStore(json("{'daily':{'low':3}}")))
        .hasMessageContainingAll("\"daily.high\"", "@Added");
    assertThatThrownBy(() -> Codec.withoutDefaults(Limits.class).fromStore(json("{'low':3}")))
        .hasMessageContainingAll("\"high\"", "@Added");
  }

  @Test
  void addedSuppliesStoredValuesButNotClients() {
    record Item(
        @Added("1") int quantity, @Added("\"EUR\"") String currency, Optional<String> note) {}
    record Wrong(@Added("EUR") String currency) {}
    Codec<Item> codec = Codec.withoutDefaults(Item.class);

    assertThat(codec.fromStore(json("{}"))).isEqualTo(new Item(1, "EUR", Optional.empty()));
    assertThatThrownBy(() -> codec.fromClient(json("{}"))).hasMessageContaining("is required");
    assertThatThrownBy(() -> Codec.of(Wrong.class).storable())
        .hasMessageContainingAll("Wrong.currency", "@Added");
  }

  @Test
  void anAnnotatedRecordGainsFieldsToo() {
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record State(
        @JsonFormat(pattern = "dd.MM.yyyy") LocalDate openedOn,
        Limits dailyLimits,
        int freeDays,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String nickName,
        @JsonIgnore int cached) {}
    LocalDate day = LocalDate.of(2030, 1, 2);
    Codec<State> codec = Codec.withDefaults(new State(day, new Limits(1, 9), 30, "new", 5));

    assertThat(codec.fromStore(json("{'daily_limits':{'low':2}}")))
        .isEqualTo(new State(day, new Limits(2, 9), 30, null, 0));
  }

  @Test
  void aDerivedPropertyIsShownAndPassedOver() {
    record Line(int price, int quantity) {
      @JsonProperty
      int total() {
        return price * quantity;
      }
    }
    record Order(List<Line> lines) {}
    Order order = new Order(List.of(new Line(3, 2)));
    Codec<Order> codec = Codec.of(Order.class);

    assertThat(codec.toStore(order)).asString(UTF_8).contains("\"total\":6");
    assertThat(roundTrip(order)).isEqualTo(order);
    assertThat(codec.fromClient(codec.write(order))).isEqualTo(order);
  }

  @Test
  void aComparatorIsRefusedWhereverItIs() {
    record Sorted(TreeMap<String, Integer> byName) {}
    record Hidden(Map<String, Integer> byName) {}
    record Tags(List<Set<String>> tags) {}
    TreeMap<String, Integer> anyCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    assertRefused(new Sorted(anyCase), "\"byName\"", "comparator");
    assertRefused(new Hidden(anyCase), "\"byName\"", "comparator");
    assertRefused(new Tags(List.of(new TreeSet<>(Comparator.reverseOrder()))), "\"tags[0]\"");
    assertThat(roundTrip(new Sorted(new TreeMap<>(Map.of("a", 1)))).byName()).hasSize(1);
  }

  @Test
  void aSetKeepsItsOrder() {
    record Shop(Set<String> waiting, HashSet<BigDecimal> prices) {}
    HashSet<BigDecimal> prices = new HashSet<>(4096);
    for (int i = 0; i < 50; i++) {
      prices.add(BigDecimal.valueOf(i * 37L, 2));
    }

    Shop back = roundTrip(new Shop(new LinkedHashSet<>(List.of("z", "a", "m")), prices));

    assertThat(back.waiting()).containsExactly("z", "a", "m");
    assertThat(back.prices()).isEqualTo(prices);
  }

  @Test
  void untypedValuesKeepTheirDigitsOrAreRefused() {
    record Bag(Map<String, Object> extras) {}
    record Tree(JsonNode extras) {}
    BigDecimal exact = new BigDecimal("12345678901234567890.10");

    assertThat(roundTrip(new Bag(Map.of("a", exact, "b", List.of(5L, 0.5)))).extras())
        .isEqualTo(Map.of("a", exact, "b", List.of(5L, 0.5)));
    assertThat(Codec.of(Bag.class).fromClient(json("{'extras':{'a':" + exact + "}}")).extras())
        .containsEntry("a", exact);
    assertThat(roundTrip(new Tree(Json.tree(json("[" + exact + "]")))).extras().toString())
        .isEqualTo("[" + exact + "]");
    assertRefused(new Bag(Map.of("at", Instant.EPOCH)), "\"extras.at\"", "Instant", "String");
    assertRefused(new Bag(Map.of("a", new Limits(1, 2))), "\"extras.a\"", "Limits");
    assertRefused(new Bag(Map.of("a", Double.NaN)), "\"extras.a\"");
  }

  enum Grade {
    GOOD,
    FINE;

    @JsonValue
    String label() {
      return "ok";
    }
  }

  static class Animal {
    public int legs;
  }

  static final class Bird extends Animal {}

  @Test
  void anyOtherChangeIsRefused() {
    record Visit(@JsonFormat(pattern = "yyyy-MM-dd HH:mm") LocalDateTime at) {}
    record Pet(Animal animal, byte[] photo) {}
    record Marks(List<Grade> grades) {}
    record Counts(Map<Object, Integer> byKey) {}

    assertRefused(new Visit(LocalDateTime.of(2030, 1, 1, 9, 0, 30)), "\"at\"", "another value");
    assertRefused(new Pet(new Bird(), new byte[1]), "\"animal\"", "Bird", "Animal");
    assertRefused(new Marks(List.of(Grade.values())), "\"grades[");
    assertRefused(new Counts(Map.of(1, 1)), "\"byKey\"", "keys");
    assertThat(roundTrip(new Pet(new Animal(), new byte[] {1})).photo()).containsExactly(1);
  }

  @Test
  void anInitialStateThatItsConstructorAltersIsRefused() {
    record Price(long cents) {
      Price {
        cents *= 100;
      }
    }
    assertThatThrownBy(() -> Codec.withDefaults(new Price(1))).hasMessageContaining("\"cents\"");
  }

  sealed interface Payment {}

  record Paid(String id) implements Payment {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Tagged {}

  record Sent(String id) implements Tagged {}

  @Test
  void typesThatCouldNeverBeReadAreFoundWithoutAValue() {
    record History(Optional<List<Payment>> payments) {}
    record Grid(Map<Limits, String> cells) {}
    record Parcel(Tagged status) {}

    assertThatThrownBy(() -> Codec.of(History.class).storable())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("History.payments", "@JsonTypeInfo");
    assertThatThrownBy(() -> Codec.of(Grid.class).storable()).hasMessageContaining("Grid.cells");
    assertThat(roundTrip(new Parcel(new Sent("a"))).status()).isEqualTo(new Sent("a"));
  }

  @Test
  void onlyAValueThatCannotChangeIsShared() {
    record Frozen(List<Limits> limits, Optional<Instant> at, Map<String, List<String>> tags) {}
    Frozen frozen = new Frozen(List.of(new Limits(1, 2)), Optional.of(Instant.EPOCH), Map.of());
    Frozen thawed = new Frozen(List.of(), Optional.empty(), Map.of("a", new ArrayList<>()));
    Codec<Frozen> codec = Codec.of(Frozen.class);

    assertThat(codec.copy(frozen)).isSameAs(frozen);
    codec.copy(thawed).tags().values().forEach(tags -> tags.add("changed"));
    assertThat(thawed.tags()).containsEntry("a", List.of());
  }

  @Test
  void halfOfASurrogatePairIsKeptButNeverShown() {
    record Name(String text) {}
    for (String text : List.of("a\ud83d", "\ud83dx", "\ude00\ud83d", "\ud83d\ud83d\ude00")) {
      assertThat(roundTrip(new Name(text)).text()).isEqualTo(text);
      assertThat(Json.read(Json.write(text), String.class))
          .isEqualTo(text.replaceAll("\\p{Cs}", "\ufffd"));
    }
    String valid = "😀".repeat(5000) + "\\uD83D";
    assertThat(Json.read(Json.write("x" + valid), String.class)).isEqualTo("x" + valid);
  }

  @Test
  void aRecordThatAltersItselfIsCaughtOnAnyWrite() {
    record Card(String number) {
      @Override
      public String number() {
        return number.length() > 4 ? "****" + number.substring(number.length() - 4) : number;
      }
    }
    Codec<Card> codec = Codec.of(Card.class);
    assertThat(new Card("4242424242424242").number()).isEqualTo("****4242");
    for (int i = 0; i < 1000; i++) {
      codec.toStore(new Card(""));
    }

    for (int round = 0; round < 300; round++) {
      assertThatThrownBy(() -> codec.toStore(new Card("4242424242424242")))
          .hasMessageContaining("\"number\"");
      codec.toStore(new Card(""));
    }
  }

  /** An entity in the usual style, equal by its id. */
  static class Entity {
    public String id = "o1";
    private final List<String> lines = new ArrayList<>();
    private int secret;

    public List<String> getLines() {
      return lines;
    }

    public int getSecret() {
      return secret / 10;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Entity entity && entity.id.equals(id);
    }

    @Override
    public int hashCode() {
      return id.hashCode();
    }
  }

  static final class SpecialEntity extends Entity {}

  @Test
  void aClassThatIsEqualByItsIdIsComparedByItsFields() {
    record Orders(List<Entity> list, HashSet<Entity> set) {}
    Entity order = new Entity();
    order.getLines().add("lamp");
    Orders orders = new Orders(List.of(order), new HashSet<>());
    Codec<Orders> codec = Codec.of(Orders.class);

    assertThat(roundTrip(orders).list().getFirst().getLines()).containsExactly("lamp");
    assertThat(codec.fromClient(codec.write(orders)).list().getFirst().getLines()).hasSize(1);
    assertRefused(new Orders(List.of(new SpecialEntity()), new HashSet<>()), "SpecialEntity");
    order.secret = 42;
    assertRefused(orders, "\"list[0].secret\"");
    assertRefused(new Orders(List.of(), new HashSet<>(Set.of(order))), "\"set[0].secret\"");
  }

  @Test
  void textThatLooksTheSameDoesNotHideAChange() {
    record Rule(Pattern pattern) {}
    record Stamp(@JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss") Date at) {}

    assertThat(roundTrip(new Rule(Pattern.compile("a+"))).pattern().pattern()).isEqualTo("a+");
    assertRefused(new Rule(Pattern.compile("a+", Pattern.CASE_INSENSITIVE)), "\"pattern\"");
    assertRefused(new Stamp(Date.from(Instant.ofEpochMilli(1500))), "\"at\"");
  }

  static final class Ladder {
    public Map<Long, Long> levels = new TreeMap<>();
  }

  @Test
  void aCollectionThatIsThereToSortMustComeBackSorting() {
    record Book(Queue<Long> queue, Map<Long, Long> levels) {}
    record Declared(PriorityQueue<Long> queue, SortedMap<Long, Long> levels) {}
    Book sorted = new Book(new ArrayDeque<>(), new TreeMap<>(Map.of(2L, 1L, 1L, 1L)));
    Declared declared = new Declared(new PriorityQueue<>(List.of(3L, 1L, 2L)), new TreeMap<>());

    assertRefused(new Book(new PriorityQueue<>(), Map.of()), "\"queue\"", "PriorityQueue");
    assertThat(roundTrip(new Ladder()).levels).isInstanceOf(TreeMap.class);
    assertThat(roundTrip(sorted).levels()).isInstanceOf(TreeMap.class).isEqualTo(sorted.levels);
    assertThat(roundTrip(declared).queue()).containsExactly(1L, 3L, 2L);
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Label {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Stickers(Set<String> sorted, Set<String> asAdded, Map<String, Set<Long>> nested)
      implements Label {}

  @Test
  void onlyWhatWasSortedGoesOnSorting() {
    record Shelf(List<Label> labels, Optional<Map<String, Long>> counts, long total) {}
    Stickers tags =
        new Stickers(
            new TreeSet<>(Set.of("b", "c")),
            new LinkedHashSet<>(List.of("b", "c")),
            Map.of("k", new TreeSet<>()));
    Codec<Shelf> codec = Codec.withoutDefaults(Shelf.class);
    UnknownFields.Place place = new UnknownFields().at("state");
    codec.fromStore(json("{'labels':[],'counts':null,'total':0,'added':1}"), place);
    byte[] stored = codec.toStore(new Shelf(List.of(tags), Optional.of(new TreeMap<>()), 7), place);

    Shelf back = codec.fromStore(stored);

    Stickers same = (Stickers) back.labels().getFirst();
    assertThat(same.sorted()).isExactlyInstanceOf(TreeSet.class).containsExactly("b", "c");
    assertThat(same.asAdded()).isExactlyInstanceOf(LinkedHashSet.class);
    assertThat(same.nested()).isExactlyInstanceOf(LinkedHashMap.class);
    assertThat(same.nested().get("k")).isInstanceOf(TreeSet.class);
    assertThat(back.counts()).containsInstanceOf(TreeMap.class);
    assertThat(new String(stored, UTF_8)).endsWith("\"total\":7,\"added\":1} ");
  }

  private static final List<Number> NUMBERS =
      List.of(
          5,
          5L,
          -5L,
          2_000_000_000,
          2_000_000_000L,
          1L << 40,
          Long.MAX_VALUE,
          0.1,
          1e20,
          -0.0,
          0.1f,
          (short) 5,
          (byte) 5,
          BigInteger.TEN,
          BigDecimal.TEN,
          new BigDecimal("1.50"));

  @Test
  void aNumberKeepsItsClassWhereTheTypeLeavesThatOpen() {
    record Loose(Object one, Number number, Map<String, Object> more, List<Object> items) {}

    for (Number number : NUMBERS) {
      Loose loose =
          new Loose(
              number,
              number,
              Map.of("a", Map.of("b", List.of(number, "x"))),
              List.of(number, number));
      assertThat(roundTrip(loose)).isEqualTo(loose);
      for (Codec<Object> root :
          List.of(Codec.of(Object.class), Codec.withoutDefaults(Object.class))) {
        assertThat(root.fromStore(root.toStore(number))).isEqualTo(number);
      }
    }
    Loose atomic =
        roundTrip(new Loose(new AtomicLong(5), new AtomicInteger(6), Map.of(), List.of()));
    assertThat(atomic.one).isInstanceOf(AtomicLong.class).hasToString("5");
    assertThat(atomic.number).isInstanceOf(AtomicInteger.class).hasToString("6");
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = JsonTypeInfo.As.EXISTING_PROPERTY,
      property = "kind",
      visible = true)
  @JsonSubTypes(@JsonSubTypes.Type(value = Late.class, name = "late"))
  interface TaggedLate {}

  record Late(Map<String, Object> before, String kind, Object after) implements TaggedLate {}

  @Test
  void beforeATypesTagASortedMapIsRefused() {
    record Log(TaggedLate entry) {}
    Log log = new Log(new Late(Map.of("n", 2), "late", 3L));

    assertThat(roundTrip(log)).isEqualTo(log);
    assertRefused(new Log(new Late(new TreeMap<>(), "late", 3)), "entry.before", "TreeMap");
  }

  @Test
  void beforeATypesTagANumberKeepsItsClass() {
    record Log(TaggedLate entry) {}

    for (Number number : NUMBERS) {
      Log log = new Log(new Late(Map.of("n", number, "all", List.of(2, number)), "late", number));
      assertThat(roundTrip(log)).isEqualTo(log);
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION)
  sealed interface Guessed {}

  record Leaf(Object any, long count, double share, JsonNode tree, int leaf) implements Guessed {}

  record Branch(Object any, Guessed inner) implements Guessed {}

  @Test
  void soItDoesInABufferInsideAnother() {
    record Log(Guessed entry) {}

    for (Number number : NUMBERS) {
      Leaf leaf = new Leaf(number, 2_000_000_000L, 0.1, Json.tree(json("[1,1.50]")), 1);
      Log log = new Log(new Branch(number, new Branch(List.of(number), leaf)));
      assertThat(roundTrip(log)).isEqualTo(log);
    }
  }

  @Test
  void anAddedFieldBeforeATagKeepsItsNumbersClassOrTheTurnWaits() {
    record Log(TaggedLate entry) {}
    Codec<Log> older = Codec.withoutDefaults(Log.class);
    UnknownFields.Place place = new UnknownFields().at("");
    byte[] stored = json("{'entry':{'more':2 \t,'before':{},'kind':'late','after':3}} ");

    Log read = older.fromStore(stored, place);

    assertThatThrownBy(() -> older.toStore(read, place)).isInstanceOf(UnreadableException.class);
  }

  @Test
  void whiteSpaceInAClientsJsonChangesNoValueAndNoOrder() {
    record Loose(Object half, Map<String, Long> any, LinkedHashMap<String, Long> linked) {}
    byte[] sent = json("{'half':0.5 \t,'any':{'b':1,'a':2} \t,'linked':{'a':1} \t}");

    Loose read = Codec.of(Loose.class).fromStore(sent);

    assertThat(read.half()).isEqualTo(new BigDecimal("0.5"));
    assertThat(read.any().keySet()).containsExactly("b", "a");
    assertThat(read.linked()).containsOnlyKeys("a");
  }

  @Test
  void aTreeMapThatAHandlerPutsInAMapFieldGoesOnSorting() {
    record Book(Map<Long, Long> levels) {}
    Codec<Book> codec = Codec.withDefaults(new Book(Map.of()));
    byte[] stored = codec.toStore(new Book(new TreeMap<>(Map.of(50L, 1L))));
    Map<Long, Long> levels = codec.fromStore(stored).levels();
    levels.put(10L, 1L);

    assertThat(levels.keySet()).containsExactly(10L, 50L);
  }

  @Test
  void jsonIncludeDoesNotHideAnAddedField() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Before(long cents) {}
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record After(
        long cents,
        @Added("\"EUR\"") String currency,
        String tier,
        @Nullable String nickName,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long limit) {}
    Codec<After> codec = Codec.withDefaults(new After(0, "USD", "basic", "new", 500));
    After blank = new After(5, null, null, null, 0);

    assertThat(codec.fromStore(Codec.withDefaults(new Before(0)).toStore(new Before(5))))
        .isEqualTo(new After(5, "EUR", "basic", "new", 500));
    assertThat(codec.fromStore(codec.toStore(blank))).isEqualTo(blank);
    assertThat(codec.write(blank))
        .as("a client would take an absent currency for the one in @Added")
        .isEqualTo(json("{'cents':5,'currency':null}"));
    assertThat(codec.fromStore(json("{'cents':5}")))
        .as("as format 2 stored it, with nulls and zeros left out")
        .isEqualTo(new After(5, "EUR", "basic", null, 0));
  }

  @Test
  void aMessageKeepsTheNullThatItOmitsAndCannotMistakeItForAnAddedField() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Note(String text, List<String> tags) {}
    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Order(@Added("1") int quantity) {}

    assertThat(Codec.of(Note.class).toStore(new Note(null, null))).isEqualTo(json("{}"));
    assertThat(roundTrip(new Note(null, null))).isEqualTo(new Note(null, null));
    assertThatThrownBy(() -> Codec.of(Order.class).storable())
        .hasMessageContainingAll("Order.quantity", "@JsonInclude(ALWAYS)");
  }

  @Test
  void aCodecThatHasLongBeenInUseStillRefusesWhatItWouldLose() {
    record Shelf(Map<String, List<Set<String>>> tags) {}
    Codec<Shelf> codec = Codec.of(Shelf.class);
    for (int i = 0; i < 1000; i++) {
      codec.toStore(new Shelf(Map.of()));
    }

    for (Map<String, List<Set<String>>> tags :
        List.<Map<String, List<Set<String>>>>of(
            new TreeMap<>(String.CASE_INSENSITIVE_ORDER),
            Map.of("a", List.of(new TreeSet<>(Comparator.reverseOrder()))),
            Map.of("k".repeat(2 * Json.MAX_NAME), List.of()))) {
      assertThatThrownBy(() -> codec.toStore(new Shelf(tags))).isInstanceOf(BadJsonException.class);
    }
    for (String key :
        List.of("€".repeat(Json.MAX_NAME / 3), "\1".repeat(Json.MAX_NAME / 3), "😀")) {
      Shelf shelf = new Shelf(Map.of(key, List.of()));
      assertThat(codec.fromStore(codec.toStore(shelf))).isEqualTo(shelf);
    }
  }

  @Test
  void thatAStepWithNoResultRanIsStoredButNotShown() {
    record Outcome(Optional<Void> held) {}
    Outcome ran = new Outcome(Optional.of((Void) NoResult.INSTANCE));

    assertThat(roundTrip(ran).held).isPresent();
    assertThat(Json.write(ran)).isEqualTo(json("{'held':null}"));
    assertThat(Json.write(ran.held)).isEqualTo(json("null"));
  }
}
