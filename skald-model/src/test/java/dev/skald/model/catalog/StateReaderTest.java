package dev.skald.model.catalog;

import static com.fasterxml.jackson.annotation.JsonProperty.Access.WRITE_ONLY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.skald.api.App;
import dev.skald.api.Unknown;
import dev.skald.model.value.UnknownFields;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Comparator;
import java.util.Date;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a build that has been rolled back shows of the fields that it lacks. */
class StateReaderTest {
  record Bare(long cents) {}

  private static ObjectModel modelOf(Record initial) {
    return requireNonNull(new Catalog(App.named("shop").object("it", initial)).object("it"));
  }

  private static String shownByItsOwnBuild(Record state) {
    return new String(modelOf(state).show(state), UTF_8);
  }

  /** The {@code state}, once the builds of those states have led after its own, and then Bare's. */
  private static String shownAfterRollback(Record state, Record... between) {
    return shownUnder(new Bare(0), state, between);
  }

  private static String shownUnder(Record oldInitial, Record state, Record... between) {
    ObjectModel old = modelOf(oldInitial);
    ObjectModel own = modelOf(state);
    StateHistory history = new StateReader(old, "old", StateHistory.NONE).history();
    history = new StateReader(own, "own", history).history();
    for (Record each : between) {
      history = new StateReader(modelOf(each), "between", history).history();
    }
    byte[] stored = own.write(state, new UnknownFields(), 0);
    StateReader reader = new StateReader(old, "old", history);
    UnknownFields read = new UnknownFields();
    return new String(reader.showWhole(reader.read(0, stored, read), read), UTF_8);
  }

  record Card(String brand, @JsonProperty(access = WRITE_ONLY) String number) {}

  record Secret(@JsonProperty(access = WRITE_ONLY) String word) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  sealed interface Means {
    record Saved(Card card, @JsonProperty(access = WRITE_ONLY) String token) implements Means {}

    record Cash() implements Means {}
  }

  record Cards(
      long cents,
      Optional<Card> none,
      List<List<Card>> lists,
      Map<String, Card> named,
      List<Means> means,
      Secret secret,
      Object raw) {}

  @Test
  void aPartlyHiddenFieldIsGivenJustAsItWasShown() {
    Card card = new Card("visa", "4242");
    Cards state =
        new Cards(
            1,
            Optional.empty(),
            List.of(List.of(card), List.of()),
            Map.of("@type", card),
            List.of(new Means.Saved(card, "4242"), new Means.Cash()),
            new Secret("4242"),
            Map.of("a", List.of(1)));

    assertThat(shownAfterRollback(state))
        .isEqualTo(shownByItsOwnBuild(state))
        .doesNotContain("4242");
  }

  record Iban(String number) {
    @Override
    public String number() {
      return "****";
    }
  }

  record Masked(long cents, String pin, String hint, String password, Iban iban, double rate) {
    static final double LARGE_CONSTANT = 1.5e300;

    @Override
    public String pin() {
      return "*".repeat(pin.length());
    }

    @Override
    public String password() {
      return hint;
    }

    public String password(int unused) {
      return password;
    }
  }

  @Test
  void aFieldThatItsAccessorMaskedIsLeftOut() {
    Masked state = new Masked(1, "4242", "pet", "4242", new Iban("4242"), Masked.LARGE_CONSTANT);

    assertThat(shownByItsOwnBuild(state)).doesNotContain("4242");
    assertThat(shownAfterRollback(state)).contains("pet", "rate").doesNotContain("4242");
  }

  record ByParameter(long cents, String pin) {
    ByParameter(long cents, @JsonProperty(access = WRITE_ONLY) String pin) {
      this.cents = cents;
      this.pin = pin;
    }
  }

  @Test
  void soIsOneThatItsConstructorHid() {
    ByParameter state = new ByParameter(1, "4242");

    assertThat(shownAfterRollback(state)).isEqualTo(shownByItsOwnBuild(state));
  }

  record Born(long cents, @JsonFormat(pattern = "yyyy") LocalDate birthday) {}

  @Test
  void andADateOfWhichAPatternShowedAPart() {
    assertThat(shownAfterRollback(new Born(1, LocalDate.of(1990, 5, 17)))).doesNotContain("17");
  }

  record Chain(Card card, Optional<Chain> next) {}

  record Key(int x, int y) {}

  record Deep(long cents, Chain chain, Map<Key, Card> paired) {}

  @Test
  void andOneWhoseHiddenPartsNoPathReaches() {
    Card card = new Card("visa", "4242");
    Chain chain = new Chain(card, Optional.of(new Chain(card, Optional.empty())));

    assertThat(shownAfterRollback(new Deep(1, chain, Map.of(new Key(1, 2), card))))
        .isEqualTo("{\"cents\":1}");
  }

  record OpenCard(String brand, Unknown rest) {}

  record HasOpenCard(long cents, OpenCard card) {}

  record HasCard(long cents, Card card) {}

  @Test
  void aHiddenFieldStaysHiddenThroughTwoRollbacks() {
    HasCard state = new HasCard(1, new Card("visa", "4242"));

    assertThat(shownAfterRollback(state, new HasOpenCard(0, new OpenCard("", Unknown.NONE))))
        .isEqualTo(shownByItsOwnBuild(state));
  }

  /** Several builds' comments, which differ in what they have and hide. */
  record Open(String text, List<Open> replies, Map<String, Open> named, Unknown rest) {}

  record Closed(String text, List<Closed> replies, Map<String, Closed> named) {}

  record Signed(
      String text,
      List<Signed> replies,
      Map<String, Signed> named,
      @JsonProperty(access = WRITE_ONLY) String email) {
    static Signed drawn(Random random, int depth) {
      int replies = depth == 0 ? 0 : random.nextInt(3);
      return new Signed(
          "hi",
          Stream.generate(() -> drawn(random, depth - 1)).limit(replies).toList(),
          depth == 0 || random.nextBoolean() ? Map.of() : Map.of("a", drawn(random, depth - 1)),
          "4242");
    }
  }

  record Reply(String text, String email) {}

  record Flat(String text, List<Reply> replies, Map<String, Reply> named) {}

  record OpenPost(long cents, List<Open> comments) {}

  record ClosedPost(long cents, List<Closed> comments) {}

  record SignedPost(long cents, List<Signed> comments) {}

  record FlatPost(long cents, List<Flat> comments) {}

  record TextPost(long cents, List<String> comments) {}

  @Test
  void whateverBuildsHaveLedAFieldIsGivenAsItWasShownOrNotAtAll() {
    List<Record> builds =
        List.of(
            new Bare(0),
            new OpenPost(0, List.of()),
            new ClosedPost(0, List.of()),
            new TextPost(0, List.of()),
            new SignedPost(0, List.of()));
    Set<Boolean> given = new HashSet<>();
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      SignedPost state = new SignedPost(1, List.of(Signed.drawn(random, random.nextInt(4))));
      Record[] between =
          random
              .ints(random.nextInt(4), 0, builds.size())
              .mapToObj(builds::get)
              .toArray(Record[]::new);

      String shown = shownAfterRollback(state, between);

      assertThat(shown).as("seed %d", seed).isIn(shownByItsOwnBuild(state), "{\"cents\":1}");
      given.add(shown.contains("comments"));
    }
    assertThat(given).containsOnly(true, false);
  }

  record OpenReply(String text, Unknown rest) {}

  record OpenFlat(String text, List<OpenReply> replies, Unknown rest) {}

  record OpenFlatPost(long cents, List<OpenFlat> comments) {}

  @Test
  void aBuildThatMakesATypeRecursiveVoidsWhatWasKnownOfItsDepths() {
    Signed reply = new Signed("hi", List.of(), Map.of(), "4242");
    Record state = new SignedPost(1, List.of(new Signed("hi", List.of(reply), Map.of(), "4242")));
    Record showing = new FlatPost(0, List.of());

    assertThat(shownUnder(new OpenFlatPost(0, List.of()), state, showing, state))
        .doesNotContain("4242");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
  sealed interface Plan {
    record Gold(int seats) implements Plan {}
  }

  sealed interface Untagged {
    record One(int seats) implements Untagged {}
  }

  record Forms(
      long cents,
      @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant joined,
      List<Plan> plans,
      Untagged untagged,
      Means.Cash member) {}

  @Test
  void aFieldThatWasShownInAnotherFormIsLeftOut() {
    Forms state =
        new Forms(
            1, Instant.EPOCH, List.of(new Plan.Gold(2)), new Untagged.One(2), new Means.Cash());

    assertThat(shownAfterRollback(state)).isEqualTo("{\"cents\":1}");
  }

  record Spellings(long cents, Month month, char[] initials, DayOfWeek day) {}

  @Test
  void soIsOneOfTheJdksTypesThatClientsSeeOtherwise() {
    Spellings state = new Spellings(1, Month.MAY, new char[] {'A'}, DayOfWeek.MONDAY);

    assertThat(shownAfterRollback(state)).isEqualTo("{\"cents\":1,\"day\":\"MONDAY\"}");
  }

  enum Tier {
    @JsonProperty("first")
    GOLD
  }

  record Scalars(
      long cents,
      Tier tier,
      Map<Tier, LocalDate> days,
      Instant at,
      ZonedDateTime zoned,
      Duration lasting,
      BigDecimal exact,
      double rate,
      byte[] bytes,
      UUID id,
      Locale locale,
      Date date,
      YearMonth month) {}

  @Test
  void aPlainValueIsStoredAsItIsShown() {
    Instant at = Instant.parse("2030-01-31T09:00:01.125Z");
    Scalars state =
        new Scalars(
            Long.MAX_VALUE,
            Tier.GOLD,
            Map.of(Tier.GOLD, LocalDate.EPOCH),
            at,
            at.atZone(ZoneId.of("Europe/Lisbon")),
            Duration.ofMillis(1500),
            new BigDecimal("1.50"),
            Double.NaN,
            new byte[] {-1, 2},
            new UUID(1, 2),
            Locale.UK,
            Date.from(at),
            YearMonth.of(2030, 1));

    assertThat(shownAfterRollback(state)).isEqualTo(shownByItsOwnBuild(state));
  }

  record Item(String sku, Unknown rest) {}

  record Priced(String sku, long price, Unknown rest) {}

  record PricedCart(List<Priced> sorted, Map<String, Priced> saved, List<Priced> turned) {}

  record Cart(List<Item> sorted, Map<String, Item> saved, List<Item> turned) {
    Cart {
      sorted = sorted.stream().sorted(Comparator.comparing(Item::sku)).toList();
      saved = new TreeMap<>(saved);
    }

    @Override
    public List<Item> turned() {
      return turned.reversed();
    }
  }

  @Test
  void anItemKeepsItsOwnFieldsThoughTheOldBuildMovesIt() {
    List<Priced> items =
        List.of(new Priced("b", 2, Unknown.NONE), new Priced("a", 1, Unknown.NONE));
    Map<String, Priced> saved = new LinkedHashMap<>();
    items.forEach(item -> saved.put(item.sku, item));
    Cart empty = new Cart(List.of(), Map.of(), List.of());

    assertThat(shownUnder(empty, new PricedCart(items, saved, items)).replace('"', '\''))
        .isEqualTo(
            "{'sorted':[{'sku':'a','price':1},{'sku':'b','price':2}],"
                + "'saved':{'a':{'sku':'a','price':1},'b':{'sku':'b','price':2}},"
                + "'turned':[{'sku':'a'},{'sku':'b'}]}");
  }
}
