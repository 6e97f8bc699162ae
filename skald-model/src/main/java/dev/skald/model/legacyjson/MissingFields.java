package dev.skald.model.legacyjson;

import dev.skald.api.Unknown;
import java.lang.reflect.Field;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;

/**
 * Gives a value to a field that stored JSON lacks, because it was added since. In order: what its
 * {@code @Added} says; the value at the same place in the initial state; nothing, for an optional
 * field or a collection. Beyond that, a message gets zero or null, and state can't be read, since
 * the guess would be written back for good.
 */
final class MissingFields {
  private MissingFields() {}

  /** Call it with the parser at the end of the record. */
  static @Nullable Object valueFor(
      JavaType record, RecordField field, DeserializationContext context) {
    if (field.type().hasRawClass(Unknown.class)) {
      return Unknown.NONE;
    } else if (field.added() != null || initialRecord(record, context) != null) {
      return statedValue(record, field, context);
    }
    if (field.optional()) {
      return context.findRootValueDeserializer(field.type()).getNullValue(context);
    }
    if (Reading.of(context).form.isRewritten() && !field.type().isContainerType()) {
      throw OldJsonException.field(
          field.name(),
          "was added after this value was stored, and the initial state has no value for it"
              + " there; give it one with @Added");
    }
    boolean hasEmptyValue =
        field.type().isPrimitive()
            || field.type().isContainerType()
            || field.type().hasRawClass(String.class);
    return hasEmptyValue
        ? context.findRootValueDeserializer(field.type()).getEmptyValue(context)
        : null;
  }

  /** What {@code @Added} or the initial state gives the field, or null if neither gives it any. */
  static @Nullable Object statedValue(
      JavaType record, RecordField field, DeserializationContext context) {
    return field.added() != null
        ? Reading.of(context).defaults.added().apply(field.type(), field.added())
        : part(initialRecord(record, context), field.name());
  }

  private static @Nullable Object initialRecord(JavaType record, DeserializationContext context) {
    Object initial = locate(Reading.of(context).initial(), context.getParser().streamReadContext());
    return record.getRawClass().isInstance(initial) ? initial : null;
  }

  /**
   * The part of {@code initial} that lies where the parser is. The items of a list have no such
   * part: nothing says that the initial list's items stand for the stored ones.
   */
  private static @Nullable Object locate(@Nullable Object initial, TokenStreamContext place) {
    if (initial == null || place.inRoot()) {
      return initial;
    }
    Object part =
        place.inObject() ? part(locate(initial, place.getParent()), place.currentName()) : null;
    return part instanceof Optional<?> optional ? optional.orElse(null) : part;
  }

  private static @Nullable Object part(@Nullable Object whole, String name) {
    if (whole instanceof Map<?, ?> map) {
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        Object key = entry.getKey();
        if (name.equals(key instanceof Enum<?> constant ? constant.name() : key.toString())) {
          return entry.getValue();
        }
      }
    } else if (whole instanceof Record) {
      Map<String, String> names = RecordField.jsonNames(whole.getClass());
      for (Field field : Fields.all(whole.getClass())) {
        if (name.equals(names.get(field.getName()))) {
          return Fields.get(field, whole);
        }
      }
    }
    return null;
  }
}
