package dev.skald.model.catalog;

import static com.fasterxml.jackson.annotation.JsonFormat.Shape.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.skald.api.App;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OutdatedResultsTest {
  record Plain(long amount) {}

  record Euros(@JsonFormat(shape = STRING) long euros) {}

  record WithoutNote(@JsonFormat(shape = STRING) long cents) {}

  record Receipt(@JsonFormat(shape = STRING) long cents, Optional<String> note) {}

  private final KeptResults kept =
      new Catalog(
              App.named("till")
                  .object("till", new Plain(0))
                  .migration(
                      Receipt.class,
                      Euros.class,
                      old -> new Receipt(100 * old.euros, Optional.empty())))
          .keptResults();

  private boolean isOutdated(Class<?> written, int version) {
    return kept.isOutdated(
        Json.type(Receipt.class), AnswerTypes.UNMIGRATED.hashAt(Json.type(written), version));
  }

  @Test
  void aFieldAddedToACustomizedRecordIsNoMigration() {
    assertThat(isOutdated(WithoutNote.class, 1)).isFalse();
    assertThat(isOutdated(Euros.class, 0)).isTrue();
    assertThat(isOutdated(Plain.class, 0)).isTrue();
  }
}
