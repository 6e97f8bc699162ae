package dev.skald.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import dev.skald.api.App;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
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

  private boolean isOutdated(Class<?> type, Object result, long hash) {
    return kept.mayBeOutdated(Json.type(type), Json.writeAnswer(result), hash);
  }

  private boolean isInDoubt(Object result, String... names) {
    byte[] stored = catalog.storeUndeclared(result);
    return kept.lacksClass(Object.class, List.of(names), stored) && kept.fitsOldType(stored, 0);
  }
}
