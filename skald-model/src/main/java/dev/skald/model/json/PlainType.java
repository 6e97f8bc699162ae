package dev.skald.model.json;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JacksonSerializable;
import tools.jackson.databind.JavaType;

/**
 * A type whose JSON follows from its declaration alone, so that it needs none of the set-up of
 * Jackson's data binding: a string, a whole number, a boolean, an enum, or a list, an {@code
 * Optional} or a record of those. It has none of Jackson's annotations, and does not hold itself.
 */
sealed interface PlainType {
  enum Single implements PlainType {
    TEXT,
    LONG,
    INT,
    BOOLEAN
  }

  record Constants(Map<String, Object> byName) implements PlainType {}

  record Items(PlainType item) implements PlainType {}

  record Maybe(PlainType content) implements PlainType {}

  record Struct(List<Field> fields, Map<String, Integer> positions, Constructor<?> constructor)
      implements PlainType {}

  record Field(JsonCursor.Name name, PlainType type, boolean optional, Method accessor) {}

  /** Null unless it is plain. */
  static @Nullable PlainType of(JavaType type) {
    return of(type, Set.of());
  }

  private static @Nullable PlainType of(JavaType type, Set<Class<?>> around) {
    Class<?> raw = type.getRawClass();
    if (raw == String.class) {
      return Single.TEXT;
    } else if (raw == long.class || raw == Long.class) {
      return Single.LONG;
    } else if (raw == int.class || raw == Integer.class) {
      return Single.INT;
    } else if (raw == boolean.class || raw == Boolean.class) {
      return Single.BOOLEAN;
    } else if (raw == List.class || raw == Optional.class) {
      PlainType inner = of(type.containedTypeOrUnknown(0), around);
      if (inner == null || inner instanceof Maybe) {
        return null;
      }
      return raw == List.class ? new Items(inner) : new Maybe(inner);
    } else if (Annotations.isJdk(raw) || around.contains(raw) || hasOwnForm(raw)) {
      return null;
    } else if (raw.isEnum()) {
      Map<String, Object> byName = new HashMap<>();
      for (Object constant : raw.getEnumConstants()) {
        byName.put(((Enum<?>) constant).name(), constant);
      }
      return new Constants(byName);
    }
    return raw.isRecord() ? struct(type, around) : null;
  }

  private static boolean hasOwnForm(Class<?> type) {
    return Annotations.any(type)
        || Stream.of(type.getDeclaredConstructors())
            .flatMap(constructor -> Stream.of(constructor.getParameters()))
            .anyMatch(parameter -> Annotations.on(parameter).findAny().isPresent())
        || Stream.of(
                JacksonSerializable.class,
                CharSequence.class,
                Iterable.class,
                Iterator.class,
                Map.class,
                Map.Entry.class)
            .anyMatch(special -> special.isAssignableFrom(type));
  }

  private static @Nullable Struct struct(JavaType type, Set<Class<?>> around) {
    RecordComponent[] components = type.getRawClass().getRecordComponents();
    List<RecordField> declared = RecordField.of(type);
    Constructor<?> constructor = StrictRecordReader.canonicalConstructor(type.getRawClass());
    if (declared.size() != components.length || !constructor.trySetAccessible()) {
      return null;
    }
    Set<Class<?>> inside = new HashSet<>(around);
    inside.add(type.getRawClass());
    Field[] fields = new Field[components.length];
    Map<String, Integer> positions = new HashMap<>();
    for (int i = 0; i < fields.length; i++) {
      RecordField field = declared.get(i);
      PlainType plain = of(field.type(), inside);
      Method accessor = components[i].getAccessor();
      if (plain == null || !accessor.trySetAccessible()) {
        return null;
      }
      fields[i] = new Field(new JsonCursor.Name(field.name()), plain, field.optional(), accessor);
      positions.put(field.name(), i);
    }
    return new Struct(List.of(fields), positions, constructor);
  }
}
