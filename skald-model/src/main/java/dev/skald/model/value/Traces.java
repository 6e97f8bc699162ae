package dev.skald.model.value;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Looks, field by field, for what a constructor has kept of an argument that has no equals. */
final class Traces {
  /** One place in what was made with the argument, and in two values made without it. */
  private record Place(@Nullable Object with, @Nullable Object without, @Nullable Object again) {}

  private enum Part {
    CLASS,
    SIZE,
    CONTENT
  }

  private Traces() {}

  /** Whether {@code with} differs from the other two at some place where those agree. */
  static boolean found(@Nullable Object with, @Nullable Object without, @Nullable Object again) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Place> places = new ArrayDeque<>();
    places.add(new Place(with, without, again));
    for (Place place; (place = places.poll()) != null; ) {
      if (Objects.deepEquals(place.with, place.without)) {
        continue;
      }
      if (Objects.deepEquals(place.without, place.again)) {
        return true;
      } else if (place.without != null && seen.add(place.without)) {
        Map<Object, @Nullable Object> first = partsOf(place.with);
        Map<Object, @Nullable Object> third = partsOf(place.again);
        partsOf(place.without)
            .forEach((name, part) -> places.add(new Place(first.get(name), part, third.get(name))));
      }
    }
    return false;
  }

  private static Map<Object, @Nullable Object> partsOf(@Nullable Object value) {
    Map<Object, @Nullable Object> parts = new HashMap<>();
    switch (value) {
      case null -> {}
      case Optional<?> optional -> parts.put(Part.CONTENT, optional.orElse(null));
      case AtomicReference<?> reference -> parts.put(Part.CONTENT, reference.get());
      case Object[] items -> parts.putAll(partsOf(Arrays.asList(items)));
      case Map<?, ?> map -> {
        parts.putAll(map);
        parts.put(Part.SIZE, map.size());
      }
      case Set<?> set when set.size() > 1 -> parts.put(Part.SIZE, set.size()); // It has no order.
      case Collection<?> items -> {
        items.forEach(item -> parts.put(parts.size(), item));
        parts.put(Part.SIZE, items.size());
      }
      default -> addFields(value, parts);
    }
    return parts;
  }

  /** The text of a value stands for the fields that its module keeps closed. */
  private static void addFields(Object value, Map<Object, @Nullable Object> parts) {
    parts.put(Part.CLASS, value.getClass());
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) {
          continue;
        }
        if (!field.trySetAccessible()) {
          parts.computeIfAbsent(Part.CONTENT, unused -> value.toString());
        } else if (!Modifier.isTransient(field.getModifiers())) {
          try {
            parts.put(field, field.get(value));
          } catch (IllegalAccessException impossible) {
            throw new IllegalStateException(impossible);
          }
        }
      }
    }
  }
}
