package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A value's version is kept apart from its data, and each migration runs exactly once. */
class MigrationsTest {
  record Euros(long amount) {}

  record Cents(long amount) {}

  record Renamed(long cents) {}

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static <O, T> Codec<T> migrating(Codec<T> codec, Class<O> from, Function<O, ?> change) {
    return codec.withMigrations(
        new Migrations(List.of(new Migrations.Step<>(Codec.of(from), change))),
        Set.of(codec.type().getRawClass()));
  }

  private static Codec<Object> commandResult(Class<?> type) {
    return Codec.ofCommandResult(Json.mapper().constructType(type));
  }

  @Test
  void aMigratedRecordIsNotReadByABuildWithoutTheMigration() {
    Codec<Cents> newer = migrating(Codec.withoutDefaults(Cents.class), Euros.class, old -> old);
    byte[] stored = newer.toStore(new Cents(1));

    assertThat(newer.fromStore(stored)).isEqualTo(new Cents(1));
    assertThat(Json.tree(Migrations.untagged(stored))).isEqualTo(Json.tree(json("{'amount':1}")));
    for (Class<?> older : List.of(Cents.class, Map.class)) {
      assertThatThrownBy(() -> Codec.withoutDefaults(older).fromStore(stored))
          .isInstanceOf(UnreadableException.class)
          .hasMessageContaining("1 migrations");
    }
  }

  @Test
  @SuppressWarnings({"rawtypes", "unchecked"})
  void aFieldThatIsNamedLikeTheTagIsOnlyData() {
    for (Object version : List.of(0, 1, new BigDecimal("1.1"), 99_999_999_999L, "1")) {
      Map<String, Object> document = new LinkedHashMap<>();
      document.put("@version", version);
      document.put("text", "b");
      for (Codec<Map> codec : List.of(Codec.of(Map.class), Codec.withoutDefaults(Map.class))) {
        byte[] stored = codec.toStore(document);
        assertThat(codec.fromStore(stored)).isEqualTo(document);
        assertThat(Json.tree(Migrations.untagged(stored)))
            .isEqualTo(Json.tree(Json.write(document)));
      }
      assertThat(Codec.withoutDefaults(Map.class).fromStore(Json.write(document)))
          .as("as format 2 stored it")
          .isEqualTo(document);
      assertThat(Json.tree(Migrations.untagged(Json.write(document))).has("text")).isTrue();
    }
    record Log(@JsonProperty("@version") int version) {}
    Codec<Log> logs = migrating(Codec.of(Log.class), Log.class, old -> new Log(old.version + 1));
    assertThat(logs.fromStore(logs.toStore(new Log(7)))).isEqualTo(new Log(7));
    assertThat(logs.fromStore(Codec.of(Log.class).toStore(new Log(7)))).isEqualTo(new Log(8));
  }

  @Test
  void aRecordThatCannotCarryItsVersionIsNotStored() {
    record Money(@JsonValue long amount) {}
    Codec<Money> codec =
        migrating(Codec.of(Money.class), Long.class, euros -> new Money(100 * euros));

    assertThatThrownBy(() -> codec.toStore(new Money(1)))
        .isInstanceOf(UnreadableException.class)
        .hasMessageContaining("JSON object");
  }

  @Test
  void aNullResultAndHalfACharacterSurviveAMigration() {
    record Name(String text) {}
    Codec<Name> codec = migrating(Codec.of(Name.class), Name.class, old -> new Name(old.text));

    assertThat(codec.fromStore(codec.toStore(null))).isNull();
    assertThat(codec.fromStore(Codec.of(Name.class).toStore(new Name("\ud83d"))).text())
        .isEqualTo("\ud83d");
  }

  @Test
  void whatAMigrationReturnsIsCheckedLikeAnyOtherValue() {
    record Loose(Object value) {}
    Codec<Loose> codec = migrating(Codec.of(Loose.class), Euros.class, Loose::new);

    assertThatThrownBy(() -> codec.fromStore(json("{'amount':1}")))
        .isInstanceOf(UnreadableException.class)
        .hasMessageContainingAll("migration 1", "\"value\"");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
  interface Credit {}

  record Voucher(long amount) implements Credit {}

  @Test
  void aMigratedRecordUnderAnotherTypeIsNeitherReadNorWritten() {
    Codec<Credit> older = Codec.withoutDefaults(Credit.class);
    Codec<Credit> newer = older.withMigrations(Migrations.NONE, Set.of(Voucher.class));
    byte[] stored = older.toStore(new Voucher(25));

    assertThatThrownBy(() -> newer.fromStore(stored)).isInstanceOf(UnreadableException.class);
    assertThatThrownBy(() -> newer.toStore(new Voucher(2500)))
        .isInstanceOf(UnreadableException.class)
        .hasMessageContaining("Voucher has a migration");
  }

  @Test
  void aCommandsResultThatHasAMigrationCanBeReadByTheLastRelease() {
    Codec<Object> newer =
        migrating(commandResult(Cents.class), Euros.class, old -> new Cents(100 * old.amount));
    byte[] stored = newer.toStore(new Cents(2500));

    // 0.2.0 reads a command's result with no migrations.
    assertThat(Codec.of(Cents.class).fromStore(stored)).isEqualTo(new Cents(2500));
  }

  @Test
  void aCommandsResultFromAnEarlierFormatIsMigratedOnlyIfItsVersionIsPlain() {
    Codec<Object> alike =
        migrating(commandResult(Cents.class), Euros.class, old -> new Cents(100 * old.amount));
    Codec<Object> renamed =
        migrating(commandResult(Renamed.class), Euros.class, old -> new Renamed(100 * old.amount));

    assertThat(alike.fromStore(commandResult(Euros.class).toStore(new Euros(25))))
        .isEqualTo(new Cents(2500));
    assertThat(alike.fromStore(alike.toStore(new Cents(2500)))).isEqualTo(new Cents(2500));
    assertThat(renamed.fromStore(json("{'amount':25}"))).isEqualTo(new Renamed(2500));
    assertThat(renamed.fromStore(json("{'cents':2500}"))).isEqualTo(new Renamed(2500));
    assertThatThrownBy(() -> alike.fromStore(json("{'amount':25}")))
        .isInstanceOf(UnreadableException.class)
        .hasMessageContaining("without its version");
  }
}
