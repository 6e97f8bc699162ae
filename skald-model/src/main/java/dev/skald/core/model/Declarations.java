package dev.skald.core.model;

import dev.skald.api.Named;
import dev.skald.core.json.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Reads an application's classes at start-up. */
final class Declarations {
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

  static String storedName(Class<?> type) {
    Named named = type.getAnnotation(Named.class);
    String simple = type.getSimpleName();
    return named != null
        ? named.value()
        : Character.toLowerCase(simple.charAt(0)) + simple.substring(1);
  }

  @SuppressWarnings("unchecked") // The runtime passes a codec only values of its own type.
  static Codec<Object> codec(Class<?> type) {
    return (Codec<Object>) Codec.of(type).storable();
  }

  static <K, V> void putOnce(Map<K, V> map, K key, V value, String what) {
    if (map.putIfAbsent(key, value) != null) {
      throw new IllegalArgumentException("The " + what + " " + key + " is declared twice");
    }
  }
}
