package dev.skald.core.json;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import tools.jackson.databind.JavaType;

/** Picks out the types whose JSON always reads back the same, so that no write need prove it. */
final class PlainTypes {
  /** What a write must do to know that its value is kept, from the least to the most. */
  enum Check {
    NONE,
    /** Look through the value, since a set may have a comparator. */
    INSPECT,
    READ_BACK
  }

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

  private PlainTypes() {}

  static Check checkFor(JavaType type) {
    return checkFor(type, MAX_DEPTH);
  }

  private static Check checkFor(JavaType type, int depth) {
    Class<?> raw = type.getRawClass();
    if (raw.isPrimitive() || SCALARS.contains(raw)) {
      return Check.NONE;
    }
    if (raw.isEnum()) {
      return Annotations.customize(raw) ? Check.READ_BACK : Check.NONE;
    }
    if (raw.isArray() || raw == List.class || raw == Optional.class || raw == Set.class) {
      Check content = checkFor(type.getContentType(), depth);
      return raw == Set.class && content == Check.NONE ? Check.INSPECT : content;
    }
    if (depth == 0 || !RecordReader.canRead(raw)) {
      return Check.READ_BACK;
    }
    return RecordField.of(type).stream()
        .map(field -> checkFor(field.type(), depth - 1))
        .max(Comparator.naturalOrder())
        .orElse(Check.NONE);
  }
}
