package dev.skald.model.catalog;

import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.RecordField;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
    } else if (raw.isInterface()) {
      List<JavaType> members = AnswerTypes.subtypes(raw);
      return members.isEmpty() || members.stream().anyMatch(member -> isOpen(member, seen));
    }
    return raw.isAssignableFrom(Record.class);
  }
}
