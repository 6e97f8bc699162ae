package dev.skald.model.catalog;

import dev.skald.api.Keyed;
import dev.skald.api.Message;
import dev.skald.api.Named;
import dev.skald.model.json.Json;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads an application's classes at start-up. */
public final class Declarations {
  private Declarations() {}

  /** The records nested in {@code outer} that implement {@code kind}, by name. */
  static List<Class<?>> nested(Class<?> outer, Class<?> kind) {
    List<Class<?>> found = new ArrayList<>();
    for (Class<?> inner : outer.getDeclaredClasses()) {
      if (kind.isAssignableFrom(inner) && !inner.isInterface()) {
        if (!inner.isRecord()) {
          throw new IllegalArgumentException(inner.getName() + " must be a record");
        }
        found.add(inner);
      }
    }
    found.sort(Comparator.comparing(Declarations::storedName));
    return found;
  }

  /**
   * The value types of the {@link Keyed} constants in a state's class, in its messages, and in the
   * classes around it. Collections are not declared, so any others are first met in a turn.
   */
  static List<Class<?>> entryTypes(Class<?> state) {
    return keyedConstants(state)
        .<Class<?>>map(
            field ->
                Json.mapper()
                    .constructType(field.getGenericType())
                    .containedTypeOrUnknown(0)
                    .getRawClass())
        .toList();
  }

  /** The value types of those constants, by their collection's name. */
  static Map<String, Set<Class<?>>> collections(Class<?> state) {
    Map<String, Set<Class<?>>> types = new TreeMap<>();
    for (Field field : keyedConstants(state).filter(Field::trySetAccessible).toList()) {
      try {
        if (field.get(null) instanceof Keyed<?> keyed) {
          types.computeIfAbsent(keyed.name(), name -> new HashSet<>()).add(keyed.valueType());
        }
      } catch (IllegalAccessException impossible) {
        throw new IllegalStateException(impossible);
      }
    }
    return types;
  }

  private static Stream<Field> keyedConstants(Class<?> state) {
    return Stream.concat(
            Stream.<Class<?>>iterate(state, Objects::nonNull, Class::getEnclosingClass),
            nested(state, Message.class).stream())
        .flatMap(owner -> Stream.of(owner.getDeclaredFields()))
        .filter(field -> field.getType() == Keyed.class && Modifier.isStatic(field.getModifiers()));
  }

  public static String storedName(Class<?> type) {
    Named named = type.getAnnotation(Named.class);
    String simple = type.getSimpleName();
    return named != null
        ? named.value()
        : Character.toLowerCase(simple.charAt(0)) + simple.substring(1);
  }

  static <K, V> void putOnce(Map<K, V> map, K key, V value, String what) {
    if (map.putIfAbsent(key, value) != null) {
      throw new IllegalArgumentException("The " + what + " " + key + " is declared twice");
    }
  }
}
