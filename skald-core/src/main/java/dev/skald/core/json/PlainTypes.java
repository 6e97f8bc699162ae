package dev.skald.core.json;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import tools.jackson.databind.JavaType;

/** Picks out the types whose JSON can always be read back, so that no write need prove it. */
final class PlainTypes {
  /** Deeper than this, a type is probably recursive. */
  private static final int MAX_DEPTH = 6;

  private static final Set<Class<?>> SCALARS =
      Set.of(
          Void.class,
          Boolean.class,
          Integer.class,
          Long.class,
          Double.class,
          String.class,
          UUID.class,
          Instant.class,
          Duration.class,
          LocalDate.class);
  private static final Set<Class<?>> CONTAINERS = Set.of(List.class, Set.class, Optional.class);

  private PlainTypes() {}

  static boolean isPlain(JavaType type) {
    return isPlain(type, MAX_DEPTH);
  }

  private static boolean isPlain(JavaType type, int depth) {
    Class<?> raw = type.getRawClass();
    if (raw.isPrimitive() || raw.isEnum() || SCALARS.contains(raw)) {
      return true;
    }
    if (raw.isArray() || CONTAINERS.contains(raw)) {
      return type.getContentType() != null && isPlain(type.getContentType(), depth);
    }
    return depth > 0
        && RecordReader.canRead(raw)
        && RecordField.of(type).stream().allMatch(field -> isPlain(field.type(), depth - 1));
  }
}
