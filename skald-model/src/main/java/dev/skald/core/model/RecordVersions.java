package dev.skald.core.model;

import dev.skald.api.RecordMigration;
import dev.skald.core.deploy.Schema;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import dev.skald.core.json.Migrations;
import dev.skald.core.json.StorableTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import tools.jackson.databind.JavaType;

/** An application's migrations of stored records other than objects' states. */
final class RecordVersions {
  private final Map<Class<?>, List<RecordMigration<?>>> declared = new HashMap<>();
  private final Map<Class<?>, Migrations> byType = new HashMap<>();

  RecordVersions(List<RecordMigration<?>> migrations) {
    for (RecordMigration<?> migration : migrations) {
      declared.computeIfAbsent(migration.type(), type -> new ArrayList<>()).add(migration);
    }
    for (Class<?> type : declared.keySet()) {
      StorableTypes.requireRoomForVersion(type);
      byType.put(type, migrationsOf(type, false));
    }
  }

  private Migrations migrationsOf(Class<?> type, boolean state) {
    return new Migrations(
        declared.getOrDefault(type, List.of()).stream()
            .<Migrations.Step<?>>map(migration -> step(migration, state))
            .toList());
  }

  /** The old type gets its added fields by the same rules as the record itself. */
  private static <T> Migrations.Step<T> step(RecordMigration<T> migration, boolean state) {
    Class<T> from = migration.from();
    return new Migrations.Step<>(
        state ? Codec.withoutDefaults(from) : Codec.of(from).storable(), migration.change());
  }

  boolean has(Class<?> type) {
    return byType.containsKey(type);
  }

  Migrations of(Class<?> type) {
    return byType.getOrDefault(type, Migrations.NONE);
  }

  /** Gives {@code codec}, for values that are stored, with the migrations of its type. */
  <T> Codec<T> versioned(Codec<T> codec) {
    StorableTypes.requireNoneInside(codec.type(), byType.keySet());
    return versionedIfStored(codec);
  }

  /** As {@link #versioned}, but a migrated record inside a value fails only once it is stored. */
  <T> Codec<T> versionedIfStored(Codec<T> codec) {
    return codec.withMigrations(of(codec.type().getRawClass()), byType.keySet());
  }

  /** The codec for a collection's values. */
  <T> Codec<T> forEntries(Class<T> type) {
    Codec<T> codec = Codec.withoutDefaults(type);
    StorableTypes.requireNoneInside(codec.type(), byType.keySet());
    return codec.withMigrations(migrationsOf(type, true), byType.keySet());
  }

  /** The old type of each of its migrations, and then the type itself. */
  List<JavaType> versionsOf(JavaType type) {
    List<JavaType> versions = new ArrayList<>();
    for (RecordMigration<?> migration : declared.getOrDefault(type.getRawClass(), List.of())) {
      versions.add(Json.mapper().constructType(migration.from()));
    }
    versions.add(type);
    return versions;
  }

  void describeIn(Schema schema, Function<Class<?>, String> storedName) {
    byType.forEach(
        (type, its) -> schema.addRecord(nameOf(type), storedName.apply(type), its.count()));
  }

  void describeCommandResult(Class<?> type, Schema schema) {
    if (has(type)) {
      schema.addCommandResult(nameOf(type));
    }
  }

  /** Its name in Java, without the package. */
  private static String nameOf(Class<?> type) {
    return type.getName().substring(type.getName().lastIndexOf('.') + 1).replace('$', '.');
  }
}
