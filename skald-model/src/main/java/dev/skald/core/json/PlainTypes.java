package dev.skald.core.json;

import java.lang.reflect.Field;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/** Picks out the types whose JSON always reads back the same, so that no write need prove it. */
final class PlainTypes {
  /** What a write must do to know that its value is kept, from the least to the most. */
  enum Check {
    NONE,
    /** Look through the value, since a set or a map may have a comparator, or an odd key. */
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
    boolean inspected =
        raw == Set.class || (raw == Map.class && type.getKeyType().hasRawClass(String.class));
    if (raw.isArray() || raw == List.class || raw == Optional.class || inspected) {
      Check content = checkFor(type.getContentType(), depth);
      return inspected && content == Check.NONE ? Check.INSPECT : content;
    }
    if (depth == 0 || !RecordReader.canRead(raw)) {
      return Check.READ_BACK;
    }
    return RecordField.of(type).stream()
        .map(field -> checkFor(field.type(), depth - 1))
        .max(Comparator.naturalOrder())
        .orElse(Check.NONE);
  }

  /** For a value whose type needs {@link Check#INSPECT}. False means that it must be read back. */
  static boolean passesInspection(@Nullable Object value) {
    return switch (value) {
      case null -> true;
      case String text -> true;
      case Number number -> true;
      case Record record -> {
        for (Field field : Fields.all(record.getClass())) {
          if (!field.getType().isPrimitive() && !passesInspection(Fields.get(field, record))) {
            yield false;
          }
        }
        yield true;
      }
      case SortedSet<?> set when set.comparator() != null -> false;
      case SortedMap<?, ?> map when map.comparator() != null -> false;
      case IdentityHashMap<?, ?> map -> false;
      case Map<?, ?> map -> {
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          if (!isOrdinaryKey(entry.getKey()) || !passesInspection(entry.getValue())) {
            yield false;
          }
        }
        yield true;
      }
      case Collection<?> items -> items.stream().allMatch(PlainTypes::passesInspection);
      case Object[] items -> passesInspection(Arrays.asList(items));
      case Optional<?> optional -> passesInspection(optional.orElse(null));
      default -> true;
    };
  }

  /** A character takes at most three bytes, unless it is half of a pair. */
  private static boolean isOrdinaryKey(Object key) {
    if (!(key instanceof String text) || text.length() > Json.MAX_NAME / 3) {
      return false;
    }
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return false;
      }
    }
    return true;
  }
}
