package dev.skald.model.value;

import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Struct;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A component that is not stored, and so may be of any class.
 *
 * @param make {@code (Object[]) Object}: its record's constructor
 */
record IgnoredComponent(Struct struct, Field field, MethodHandle make) {
  /**
   * Whether it is not lost when {@code record} is read as {@code back}. A comparison can show a
   * loss only if two reads pass it. Where none can, the constructor must replace what it is given,
   * and keep no trace of it.
   */
  boolean same(Object record, Object back) {
    Object written = valueIn(record);
    Object read = valueIn(back);
    if (Objects.deepEquals(written, read)) {
      return true;
    }
    // Made between the two reads, so that a clock on which those agree shows no difference.
    Object kept = remade(back, written);
    Object readAgain = remade(back, blankOf(field));
    if (Objects.deepEquals(read, readAgain) || Traces.found(kept, read, readAgain)) {
      return false;
    }
    String text = textOf(read);
    return text.equals(textOf(readAgain))
        ? text.equals(textOf(written))
        : !Objects.deepEquals(read, remade(back, read));
  }

  /** What the constructor makes of {@code given}, beside that record's stored components. */
  private @Nullable Object remade(Object record, @Nullable Object given) {
    Field unknown = struct.unknown;
    @Nullable Object[] values =
        new Object[struct.fields.size() + struct.ignored.size() + (unknown == null ? 0 : 1)];
    struct.fields.forEach(stored -> values[stored.index()] = stored.of(record));
    struct.ignored.forEach(ignored -> values[ignored.index()] = blankOf(ignored));
    if (unknown != null) {
      values[unknown.index()] = unknown.of(record);
    }
    values[field.index()] = given;
    try {
      return valueIn((Object) make.invokeExact(values));
    } catch (Throwable thrown) {
      throw Fault.of(thrown);
    }
  }

  private @Nullable Object valueIn(Object record) {
    Object value = field.of(record);
    return value != null ? value : blankOf(field);
  }

  private static @Nullable Object blankOf(Field field) {
    return RecordHandles.blank(field.type().type());
  }

  /** Members that have no {@code equals} are hashed into another order each time. */
  private static String textOf(@Nullable Object value) {
    return switch (value) {
      case Map<?, ?> map -> textOf(map.entrySet());
      case Map.Entry<?, ?> entry -> textOf(entry.getKey()) + "=" + textOf(entry.getValue());
      case Set<?> set -> set.stream().map(IgnoredComponent::textOf).sorted().toList().toString();
      case null, default -> String.valueOf(value);
    };
  }
}
