package dev.skald.model.catalog;

import dev.skald.model.json.Json;
import dev.skald.model.json.RecordField;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;

/**
 * Finds the types that have room for a record which they don't name, as an {@code Object} or a type
 * variable does. Their hashes don't count that record's migrations.
 */
final class OpenTypes {
  /** A generic record may hold itself with ever longer arguments. */
  private static final int MOST_TYPES = 256;

  private final Map<JavaType, Boolean> known = new ConcurrentHashMap<>();

  boolean contains(JavaType type) {
    return known.computeIfAbsent(type, unused -> isOpen(type, new HashSet<>()));
  }

  private static boolean isOpen(JavaType type, Set<JavaType> seen) {
    Class<?> raw = type.getRawClass();
    if (!seen.add(type)) {
      return false;
    } else if (seen.size() > MOST_TYPES) {
      return true;
    } else if (type.getContentType() != null) {
      return isOpen(type.getContentType(), seen);
    } else if (raw.isRecord()) {
      return RecordField.of(type).stream().anyMatch(field -> isOpen(field.type(), seen));
    } else if (raw.isInterface() && raw.isSealed()) {
      return Stream.of(raw.getPermittedSubclasses()).anyMatch(one -> isOpen(Json.type(one), seen));
    }
    return raw.isInterface() || raw.isAssignableFrom(Record.class);
  }
}
