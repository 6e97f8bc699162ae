package dev.skald.model.legacyjson;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What {@code @JsonInclude} may leave out of a record's JSON, where it looks like an added field.
 */
enum Omission {
  NEVER,
  /** Only null, in a field that is not declared to hold it. */
  OF_A_STRAY_NULL,
  /** A value that the field may well have, such as zero. */
  OF_A_VALUE;

  static Omission of(RecordField field, @Nullable JsonInclude own, @Nullable JsonInclude ofRecord) {
    boolean primitive = field.type().isPrimitive();
    return switch (include(own, ofRecord)) {
      case ALWAYS, USE_DEFAULTS -> NEVER;
      case NON_NULL, NON_ABSENT ->
          primitive ? NEVER : field.optional() ? OF_A_VALUE : OF_A_STRAY_NULL;
      case NON_EMPTY -> primitive ? NEVER : OF_A_VALUE;
      case NON_DEFAULT, CUSTOM -> OF_A_VALUE;
    };
  }

  /** Whether a null is left out, whatever the field's default is. */
  static boolean ofEveryNull(@Nullable JsonInclude own, @Nullable JsonInclude ofClass) {
    return switch (include(own, ofClass)) {
      case NON_NULL, NON_ABSENT, NON_EMPTY -> true;
      case ALWAYS, USE_DEFAULTS, NON_DEFAULT, CUSTOM -> false;
    };
  }

  private static JsonInclude.Include include(
      @Nullable JsonInclude own, @Nullable JsonInclude ofClass) {
    JsonInclude include =
        own != null && own.value() != JsonInclude.Include.USE_DEFAULTS ? own : ofClass;
    return include == null ? JsonInclude.Include.ALWAYS : include.value();
  }
}
