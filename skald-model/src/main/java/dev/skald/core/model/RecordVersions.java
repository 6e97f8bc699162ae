package dev.skald.core.model;

import dev.skald.api.RecordMigration;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import dev.skald.core.json.Migrations;
import dev.skald.core.json.RecordField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JavaType;

/** An application's migrations of stored records other than objects' states. */
final class RecordVersions {
  private static final int MAX_DEPTH = 64;

  private final Map<Class<?>, Migrations> byType = new HashMap<>();

  RecordVersions(List<RecordMigration<?>> declared) {
    Map<Class<?>, List<UnaryOperator<byte[]>>> steps = new HashMap<>();
    for (RecordMigration<?> migration : declared) {
      steps.computeIfAbsent(migration.type(), type -> new ArrayList<>()).add(onJson(migration));
    }
    steps.forEach((type, its) -> byType.put(type, new Migrations(its)));
  }

  private static <T> UnaryOperator<byte[]> onJson(RecordMigration<T> migration) {
    Codec<T> from = Codec.of(migration.from()).storable();
    return json -> Json.write(migration.change().apply(from.fromStoreExactly(json)));
  }

  Migrations of(Class<?> type) {
    return byType.getOrDefault(type, Migrations.NONE);
  }

  /** Gives {@code codec}, for values that are stored, with the migrations of its type. */
  <T> Codec<T> versioned(Codec<T> codec) {
    requireNoneInside(codec.type());
    return codec.withMigrations(of(codec.type().getRawClass()));
  }

  /** Only a whole stored value carries a version, so a record inside another would be misread. */
  void requireNoneInside(JavaType whole) {
    if (!byType.isEmpty()) {
      visitParts(whole, whole, new HashSet<>(), 0);
    }
  }

  private void visitParts(JavaType type, JavaType whole, Set<JavaType> seen, int depth) {
    List<JavaType> parts = new ArrayList<>();
    Class<?> raw = type.getRawClass();
    if (type.getContentType() != null) {
      parts.add(type.getContentType());
    } else if (raw.isRecord()) {
      RecordField.of(type).forEach(field -> parts.add(field.type()));
    } else if (raw.isSealed()) {
      for (Class<?> kind : raw.getPermittedSubclasses()) {
        parts.add(Json.mapper().constructType(kind));
      }
    }
    for (JavaType part : parts) {
      if (byType.containsKey(part.getRawClass())) {
        throw new IllegalArgumentException(
            "%s has a migration, but is also stored inside %s, where it would not be applied. Migrate the whole value instead."
                .formatted(part.getRawClass().getName(), whole.getRawClass().getName()));
      }
      if (depth < MAX_DEPTH && seen.add(part)) {
        visitParts(part, whole, seen, depth + 1);
      }
    }
  }

  /** How many migrations each record has, by its name without the package. */
  SortedMap<String, Integer> counts() {
    SortedMap<String, Integer> counts = new TreeMap<>();
    byType.forEach((type, migrations) -> counts.merge(nameOf(type), migrations.count(), Math::max));
    return counts;
  }

  private static String nameOf(Class<?> type) {
    return type.getName().substring(type.getName().lastIndexOf('.') + 1).replace('$', '.');
  }
}
