package dev.skald.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonKey;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.api.App;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.testsupport.OpenBug;
import java.time.LocalTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Kept results of which nothing tells whether they have had a migration. */
class DoubtfulResultsTest {
  record Receipt(@JsonPropertyDescription("cents") long amount) {}

  record Written(@JsonPropertyDescription("euros") long amount) {}

  record Euros(long amount) {}

  record Dimes(long amount) {}

  record Wrapped(@JsonPropertyDescription("a receipt") Receipt receipt) {}

  record Parcel(long amount, String label) {}

  private final Catalog catalog =
      new Catalog(
          App.named("shop")
              .migration(Receipt.class, Euros.class, old -> new Dimes(10 * old.amount))
              .migration(Receipt.class, Dimes.class, old -> new Receipt(10 * old.amount)));
  private final KeptResults kept = catalog.keptResults();

  @Test
  void aCustomizedResultWithAnUnknownHashIsOutdatedIfAnOldTypeReadsIt() {
    long unknown = AnswerTypes.UNMIGRATED.hashOf(Written.class);
    long present = catalog.answerTypes().hashOf(Receipt.class);

    assertThat(isOutdated(Receipt.class, new Written(5), unknown)).isTrue();
    assertThat(isOutdated(Receipt.class, new Parcel(5, "added since"), unknown)).isFalse();
    assertThat(isOutdated(Receipt.class, new Receipt(5), present)).isFalse();
    assertThat(isOutdated(Written.class, new Written(5), present)).isFalse();
  }

  @Test
  void soIsOneThatHoldsARecordWhichHasHadOnlySomeOfItsMigrations() {
    long once = new AnswerTypes(type -> type == Receipt.class ? 1 : 0).hashOf(Wrapped.class);

    assertThat(isOutdated(Wrapped.class, new Wrapped(new Receipt(5)), once)).isTrue();
  }

  @Test
  void aSagasResultOfNoKnownClassIsInDoubtIfAnOldTypeReadsIt() {
    assertThat(isInDoubt(new Euros(5))).isTrue();
    assertThat(isInDoubt(Map.of("a", List.of(new Euros(5))))).isTrue();
    assertThat(isInDoubt(new Euros(5), "shop.Gone")).isTrue();
    assertThat(isInDoubt(new Euros(5), Written.class.getName())).isFalse();
    assertThat(isInDoubt(new Parcel(5, "a"))).isFalse();
    assertThat(isInDoubt("a text")).isFalse();
  }

  @Test
  void soIsOneThatHoldsSuchARecordOrHasAnUnknownHash() {
    record Quote(String id, Euros price) {}
    byte[] stored =
        Stored.shownAs(catalog.storeUndeclared(new Written(5)), Json.write("five euros"));

    assertThat(isInDoubt(new Quote("q", new Euros(5)))).isTrue();
    assertThat(kept.fitsOldType(stored, AnswerTypes.UNMIGRATED.hashOf(Written.class))).isTrue();
    assertThat(kept.fitsOldType(stored, catalog.answerTypes().hashOf(Receipt.class))).isFalse();
  }

  @Test
  void noMigrationIsGivenAResultWithoutItsHiddenField() {
    record Old(
        long price, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) Optional<Long> off) {}
    App app =
        App.named("shop")
            .migration(
                Receipt.class, Old.class, old -> new Receipt(old.price - old.off.orElse(0L)));
    byte[] shown = Json.writeAnswer(new Old(25, Optional.of(5L)));
    long hash = AnswerTypes.UNMIGRATED.hashOf(Old.class);

    assertThatThrownBy(
            () -> new Catalog(app).keptResults().ofCall(Json.type(Receipt.class), shown, hash))
        .hasMessageContaining("does not read it");
  }

  record Card(String number) {
    @JsonKey
    String masked() {
      return "****";
    }
  }

  record Iban(String number) {
    @Override
    public String toString() {
      return "****";
    }
  }

  record Sku(@JsonValue String id) {}

  @Test
  void norOneInWhichAMaskMayStandForAValue() {
    record ByCard(Map<Card, Long> paid) {}
    record ByIban(Map<Iban, Long> paid) {}
    record Rounded(@JsonFormat(pattern = "HH:mm") LocalTime at) {}

    for (Object old :
        List.of(
            new ByCard(Map.of(new Card("4111"), 20L)),
            new ByIban(Map.of(new Iban("DE02"), 20L)),
            new Rounded(LocalTime.of(9, 30, 59)))) {
      assertThatThrownBy(() -> migrated(old)).hasMessageContaining("mask");
    }
  }

  @Test
  void norOneWhoseAccessorMasksIt() {
    record Masked(String number) {
      @Override
      @SuppressWarnings("unused") // Jackson calls it.
      public String number() {
        return "*".repeat(number.length());
      }
    }

    OpenBug.expect(
        "Reflection can't tell an accessor of the application's from the compiler's",
        () -> assertThatThrownBy(() -> migrated(new Masked("4111"))).hasMessageContaining("mask"),
        () -> assertThat(migrated(new Masked("4111"))).isEqualTo(Json.writeAnswer(new Receipt(1))));
  }

  @Test
  void butAnnotationsThatLoseNothingBarNoMigration() {
    record Line(Sku sku, Iban payer, @JsonFormat(shape = JsonFormat.Shape.STRING) long price) {}

    assertThat(migrated(new Line(new Sku("shirt"), new Iban("DE02"), 20)))
        .isEqualTo(Json.writeAnswer(new Receipt(1)));
  }

  private static byte[] migrated(Object old) {
    App app = App.named("shop").migration(Receipt.class, old.getClass(), any -> new Receipt(1));
    long hash = AnswerTypes.UNMIGRATED.hashOf(old.getClass());
    return new Catalog(app)
        .keptResults()
        .ofCall(Json.type(Receipt.class), Json.writeAnswer(old), hash);
  }

  @Test
  void aResultIsInDoubtThoughTheOldTypeCannotReadItsOwnAnswers() {
    record Old(
        long amount, @JsonProperty(access = JsonProperty.Access.WRITE_ONLY) List<String> notes) {
      Old {
        notes = List.copyOf(notes);
      }
    }
    Catalog next =
        new Catalog(
            App.named("shop")
                .migration(Receipt.class, Old.class, old -> new Receipt(100 * old.amount)));
    Old old = new Old(25, List.of("vip"));
    byte[] shown = Json.writeAnswer(old);
    long unknown = AnswerTypes.UNMIGRATED.hashOf(Written.class);

    assertThat(
            next.keptResults()
                .fitsOldType(Stored.shownAs(next.storeUndeclared(old), shown), unknown))
        .isTrue();
    assertThat(next.keptResults().mayBeOutdated(Json.type(Receipt.class), shown, unknown)).isTrue();
    assertThat(next.keptResults().fitsOldType(next.storeUndeclared(new Parcel(5, "a")), 0))
        .isFalse();
  }

  @Test
  void norThoughItLacksTheFormatThatTheyHad() {
    record Timed(@JsonFormat(pattern = "HH.mm") LocalTime at, long amount) {}
    record Old(LocalTime at, long amount) {}
    record Bill(@JsonFormat(pattern = "HH.mm") LocalTime at, long cents) {}
    App app = App.named("shop").migration(Bill.class, Old.class, old -> new Bill(old.at, 100));
    byte[] shown = Json.writeAnswer(new Timed(LocalTime.NOON, 1));
    long hash = AnswerTypes.UNMIGRATED.hashOf(Timed.class);

    assertThat(new Catalog(app).keptResults().mayBeOutdated(Json.type(Bill.class), shown, hash))
        .isTrue();
  }

  @Test
  void anEmptyResultIsOutdatedLikeAnyOther() {
    App app = App.named("shop").migration(Dimes.class, Euros.class, old -> new Dimes(10));
    KeptResults plain = new Catalog(app).keptResults();

    assertThat(plain.mayBeOutdated(Json.type(Dimes[].class), Json.write(List.of()), 0)).isTrue();
    assertThat(plain.mayBeOutdated(Json.type(Dimes.class), Json.write(Map.of()), 0)).isTrue();
  }

  @Test
  void aSagasResultIsInDoubtThoughOnlyItsClientsFormWasKept() {
    boolean inDoubt = kept.lacksClass(Object.class, List.of(), Json.writeAnswer(new Euros(5)));

    OpenBug.expect(
        "An undeclared result from before format 4 is given as it was written",
        () -> assertThat(inDoubt).isTrue(),
        () -> assertThat(kept.changedClasses(Object.class, List.of(), 0)).isEmpty());
  }

  private boolean isOutdated(Class<?> type, Object result, long hash) {
    return kept.mayBeOutdated(Json.type(type), Json.writeAnswer(result), hash);
  }

  private boolean isInDoubt(Object result, String... names) {
    byte[] stored = catalog.storeUndeclared(result);
    return kept.lacksClass(Object.class, List.of(names), stored) && kept.fitsOldType(stored, 0);
  }
}
