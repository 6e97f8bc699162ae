package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonNaming;

/** A mark keeps the class of its own value, through any build, and changes no other's. */
class ClassMarksTest {
  enum Priority {
    HIGH,
    LOW
  }

  private static <T> T roundTrip(Class<T> type, T value) {
    Codec<T> codec = Codec.withoutDefaults(type);
    return codec.fromStore(codec.toStore(value));
  }

  private static <T> byte[] rewrite(Class<T> type, byte[] stored) {
    Codec<T> codec = Codec.withoutDefaults(type);
    UnknownFields.Place place = new UnknownFields().at("state");
    return codec.toStore(codec.fromStore(stored, place), place);
  }

  @Test
  void otherFieldsAreReadAsTheyWouldBeWithNoMark() {
    record Desk(Map<Priority, String> tickets, SequencedMap<Priority, String> seen, Object note) {}
    record Longer(Object note, Map<String, String> added, Set<String> tags) {}
    record Note(Object note) {}
    Map<Priority, String> low = Map.of(Priority.LOW, "low");

    Desk desk = roundTrip(Desk.class, new Desk(new EnumMap<>(low), new LinkedHashMap<>(low), 5L));
    Longer longer =
        Codec.withoutDefaults(Longer.class)
            .fromStore(Codec.withoutDefaults(Note.class).toStore(new Note(5L)));

    assertThat(desk.tickets).isInstanceOf(EnumMap.class).isEqualTo(low);
    assertThat(desk.seen).isExactlyInstanceOf(LinkedHashMap.class);
    assertThat(longer.added).isExactlyInstanceOf(LinkedHashMap.class);
    assertThat(longer.tags).isExactlyInstanceOf(LinkedHashSet.class);
  }

  @Test
  void aSequencedFieldGoesOnSorting() {
    record Book(SequencedMap<Long, String> offers, SequencedSet<String> sellers) {}

    Book book =
        roundTrip(Book.class, new Book(new TreeMap<>(Map.of(5L, "a")), new TreeSet<>(Set.of("a"))));

    assertThat(book.offers).isInstanceOf(TreeMap.class);
    assertThat(book.sellers).isInstanceOf(TreeSet.class);
  }

  static final class Prices {
    private Map<Long, String> offers = new TreeMap<>();
    private Set<String> sellers = new TreeSet<>();

    public Map<Long, String> getOffers() {
      return Collections.unmodifiableMap(offers);
    }

    public Set<String> getSellers() {
      return new LinkedHashSet<>(sellers);
    }
  }

  @Test
  void soDoesOneWhoseGetterGivesAViewOrACopy() {
    Prices prices = new Prices();
    prices.offers.putAll(Map.of(5L, "a", 1L, "b"));
    prices.sellers.add("a");

    Prices back = roundTrip(Prices.class, prices);

    assertThat(back.offers).isInstanceOf(TreeMap.class).isEqualTo(prices.offers);
    assertThat(back.sellers).isInstanceOf(TreeSet.class);
  }

  record Box<T>(T content) {}

  @Test
  void aGenericRecordThatAMigrationReturnsKeepsItsNumbersClasses() {
    assertThat(Codec.of(Box.class).fromStore(Codec.migrated(new Box<>(5L))).content())
        .isEqualTo(5L);
  }

  record Newer(Object own, Map<String, Object> sorted, Object number, Object plain, String text) {}

  @Test
  void anOlderBuildKeepsTheMarksOfFieldsThatItLacks() {
    record Older(Object own) {}
    Codec<Newer> newer = Codec.withoutDefaults(Newer.class);
    for (Object own : List.of(1, 1L)) {
      Map<String, Object> sorted = new TreeMap<>(Map.of("é\uD83D\uDE00", List.of(2L, 0.5)));
      Newer value = new Newer(own, sorted, -7L, List.of(new BigDecimal("0.50"), 3), "a \t");
      byte[] stored = newer.toStore(value);

      byte[] rewritten = rewrite(Older.class, stored);

      assertThat(new String(rewritten, UTF_8)).isEqualTo(new String(stored, UTF_8));
      assertThat(newer.fromStore(rewritten)).isEqualTo(value);
    }
  }

  @Test
  void itWaitsIfItCannotTellWhereTheyAre() {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Older(Object own) {}
    record AddedFirst(Object added, Object own) {}
    Codec<AddedFirst> newer = Codec.withoutDefaults(AddedFirst.class);
    byte[] marked = newer.toStore(new AddedFirst(2L, 1L));

    assertThat(newer.fromStore(rewrite(Older.class, newer.toStore(new AddedFirst(2, 1L)))))
        .isEqualTo(new AddedFirst(2, 1L));
    assertThat(Codec.withoutDefaults(Older.class).fromStore(marked)).isEqualTo(new Older(1L));
    assertThatThrownBy(() -> rewrite(Older.class, marked)).isInstanceOf(UnreadableException.class);
  }

  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  static final class Offers {
    private Map<Long, String> byPrice = new TreeMap<>();

    public Map<Long, String> getByPrice() {
      return Collections.unmodifiableMap(byPrice);
    }
  }

  @Test
  void aViewGoesOnSortingUnderAnotherName() {
    assertThat(roundTrip(Offers.class, new Offers()).byPrice).isInstanceOf(TreeMap.class);
  }

  @Test
  void aFieldThatStatesItsOwnFormNeedsNoMark() {
    record Stated(
        @JsonDeserialize(as = LinkedHashSet.class) Set<String> names,
        @JsonFormat(shape = JsonFormat.Shape.STRING) Number count) {}

    Stated back = roundTrip(Stated.class, new Stated(new TreeSet<>(Set.of("b", "a")), 5L));

    assertThat(back.names).isInstanceOf(LinkedHashSet.class).containsExactly("a", "b");
    assertThat(back.count.longValue()).isEqualTo(5);
  }

  static final class Generated {
    @JsonIgnore private Map<String, Object> extras = new LinkedHashMap<>();
    @JsonIgnore private Map<String, Object> cache = new LinkedHashMap<>();

    @JsonAnyGetter
    public Map<String, Object> getExtras() {
      return extras;
    }

    @JsonAnySetter
    public void setExtra(String name, Object value) {
      extras.put(name, value);
    }
  }

  @Test
  void anIgnoredFieldIsCheckedIfAnAnyGetterStoresIt() {
    Generated value = new Generated();
    value.setExtra("n", 5L);
    value.cache.put("at", Instant.EPOCH);

    assertThat(roundTrip(Generated.class, value).extras).containsEntry("n", 5L);
    value.setExtra("at", Instant.EPOCH);
    assertThatThrownBy(() -> roundTrip(Generated.class, value)).hasMessageContaining("extras.at");
  }

  @Test
  void aByteOrAnAtomicNumberMayHaveAFormat() {
    record Levels(
        @JsonFormat(shape = JsonFormat.Shape.STRING) Byte text,
        @JsonFormat(shape = JsonFormat.Shape.NUMBER) Byte number,
        @JsonFormat(shape = JsonFormat.Shape.STRING) AtomicLong count) {}
    Codec<Levels> codec = Codec.withoutDefaults(Levels.class);
    Levels levels = new Levels((byte) 1, (byte) 2, new AtomicLong(3));

    assertThat(codec.fromStore(codec.toStore(levels))).hasToString(levels.toString());
  }
}
