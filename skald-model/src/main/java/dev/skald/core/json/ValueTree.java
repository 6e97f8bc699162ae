package dev.skald.core.json;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Where the application's records were inside a value at one moment, whatever is done to its lists
 * and maps afterwards. Nulls, numbers, text and other leaves are left out.
 *
 * @param parts by field, by key, or by index
 */
record ValueTree(Object value, Kind kind, Map<@Nullable Object, ValueTree> parts) {
  /** How its parts are told apart. */
  enum Kind {
    /** An instance of one of the application's records or classes. */
    RECORD,
    MAP,
    LIST
  }

  /** Null for a leaf. */
  static @Nullable ValueTree of(@Nullable Object value) {
    return of(value, Collections.newSetFromMap(new IdentityHashMap<>(4)));
  }

  /** {@code met} has the instances of ordinary classes so far, since those may form a cycle. */
  private static @Nullable ValueTree of(@Nullable Object value, Set<Object> met) {
    return switch (value) {
      case null -> null;
      case Enum<?> constant -> null;
      case JsonNode tree -> null;
      case Optional<?> optional -> of(optional.orElse(null), met);
      case AtomicReference<?> reference -> of(reference.get(), met);
      case Map.Entry<?, ?> entry when !(value instanceof Record) ->
          node(value, Kind.MAP, Collections.singletonMap(entry.getKey(), entry.getValue()), met);
      case Map<?, ?> map -> node(value, Kind.MAP, map, met);
      case Collection<?> items -> node(value, Kind.LIST, byIndex(items), met);
      case Object[] items -> node(value, Kind.LIST, byIndex(Arrays.asList(items)), met);
      default ->
          Annotations.isJdk(value.getClass())
              ? null
              : node(
                  value,
                  Kind.RECORD,
                  value instanceof Record || met.add(value) ? byField(value) : Map.of(),
                  met);
    };
  }

  private static ValueTree node(Object value, Kind kind, Map<?, ?> contents, Set<Object> met) {
    Map<@Nullable Object, ValueTree> parts = new LinkedHashMap<>();
    for (Map.Entry<?, ?> content : contents.entrySet()) {
      ValueTree part = of(content.getValue(), met);
      if (part != null) {
        parts.put(content.getKey(), part);
      }
    }
    return new ValueTree(value, kind, parts);
  }

  private static Map<?, ?> byIndex(Collection<?> items) {
    Map<Integer, @Nullable Object> indexed = new LinkedHashMap<>();
    items.forEach(item -> indexed.put(indexed.size(), item));
    return indexed;
  }

  private static Map<?, ?> byField(Object record) {
    Map<Field, @Nullable Object> fields = new LinkedHashMap<>();
    Fields.stored(record.getClass()).forEach(field -> fields.put(field, Fields.get(field, record)));
    return fields;
  }

  /** Visits every {@link Kind#RECORD}, starting with the outermost. */
  void forEachRecord(Consumer<ValueTree> visit) {
    if (kind == Kind.RECORD) {
      visit.accept(this);
    }
    parts.values().forEach(part -> part.forEachRecord(visit));
  }
}
