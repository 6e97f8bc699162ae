package dev.skald.core.json;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Compares a value with what its JSON reads back as. {@code equals} would not do: arrays and many
 * classes lack it, and two sorted maps are equal whatever their comparators.
 */
@SuppressWarnings("ReferenceEquality") // Identity is meant wherever it is used.
final class RoundTrip {
  /** The first difference found. Its path grows as it is handed up. */
  private record Change(String path, String how) {
    Change under(String step) {
      return new Change(step + path, how);
    }
  }

  /** Instances of the application's classes already compared, since those may form a cycle. */
  private @Nullable Set<Object> visited;

  private RoundTrip() {}

  static void requireSame(@Nullable Object value, @Nullable Object back) {
    Change change = new RoundTrip().compare(value, back);
    if (change != null) {
      throw Problems.changed(change.path().replaceFirst("^\\.", ""), change.how());
    }
  }

  private @Nullable Change compare(@Nullable Object value, @Nullable Object back) {
    if (value instanceof Optional<?> || back instanceof Optional<?>) {
      return value == null || value instanceof Optional<?>
          ? compare(content(value), content(back))
          : becomes(value, back);
    }
    if (value == null || back == null) {
      return value == back ? null : becomes(value, back);
    }
    return switch (value) {
      case String text -> text.equals(back) ? null : becomes(value, back);
      case Number number when back instanceof Number other ->
          sameNumber(number, other) ? null : becomes(value, back);
      case Map<?, ?> map when back instanceof Map<?, ?> other -> compareMaps(map, other);
      case Collection<?> items
          when back instanceof Collection<?> other
              && items instanceof Set<?> == other instanceof Set<?> ->
          compareItems(items, other);
      case JsonNode tree -> tree.toString().equals(back.toString()) ? null : becomes(value, back);
      default -> compareObjects(value, back);
    };
  }

  private static @Nullable Object content(@Nullable Object value) {
    return value instanceof Optional<?> optional ? optional.orElse(null) : value;
  }

  /** Where the type is {@code Object}, a number keeps its value but may change its class. */
  private static boolean sameNumber(Number value, Number back) {
    try {
      return value.equals(back)
          || new BigDecimal(value.toString()).compareTo(new BigDecimal(back.toString())) == 0;
    } catch (NumberFormatException notDecimal) {
      return false;
    }
  }

  private @Nullable Change compareMaps(Map<?, ?> map, Map<?, ?> back) {
    if (losesComparator(map, back)) {
      return lostComparator();
    }
    if (map.size() != back.size() || !back.keySet().containsAll(map.keySet())) {
      return new Change("", "its keys would come back changed");
    }
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      Change change = compare(entry.getValue(), back.get(entry.getKey()));
      if (change != null) {
        return change.under("." + entry.getKey());
      }
    }
    return null;
  }

  private @Nullable Change compareItems(Collection<?> items, Collection<?> back) {
    if (losesComparator(items, back)) {
      return lostComparator();
    }
    if (items.size() != back.size()) {
      return new Change("", "it would come back with " + back.size() + " items");
    }
    Iterator<?> others = back.iterator();
    int index = 0;
    for (Object item : items) {
      Change change = compare(item, others.next());
      if (change != null) {
        // A set that is declared as a HashSet has no order to keep.
        boolean reordered =
            items instanceof Set<?>
                && back.containsAll(items)
                && PlainTypes.passesInspection(items);
        return reordered ? null : change.under("[" + index + "]");
      }
      index++;
    }
    return null;
  }

  private static boolean losesComparator(Object value, Object back) {
    Class<?> order = comparatorOf(value);
    return order != null && order != comparatorOf(back);
  }

  /** Null for the natural order, which needs no keeping. */
  private static @Nullable Class<?> comparatorOf(Object container) {
    Comparator<?> comparator =
        switch (container) {
          case SortedMap<?, ?> map -> map.comparator();
          case SortedSet<?> set -> set.comparator();
          case PriorityQueue<?> queue -> queue.comparator();
          default -> null;
        };
    return comparator == null || comparator == Comparator.naturalOrder()
        ? null
        : comparator.getClass();
  }

  private static Change lostComparator() {
    return new Change("", "its comparator would be lost; use the natural order, or a list");
  }

  private @Nullable Change compareObjects(Object value, Object back) {
    Class<?> type = value.getClass();
    if (!type.isRecord() && value.equals(back) && !type.isArray()) {
      return null;
    }
    if (type != back.getClass()) {
      return becomes(value, back);
    }
    if (type.isArray()) {
      return compareArrays(value, back);
    }
    if (type.isEnum() || Annotations.isJdk(type)) {
      // Some of the JDK's classes, such as StringBuilder, have no equals.
      boolean same = !(value instanceof Enum<?>) && value.toString().equals(back.toString());
      return same ? null : becomes(value, back);
    }
    if (!type.isRecord() && !firstVisit(value)) {
      return null;
    }
    for (Field field : Fields.stored(type)) {
      Change change = compare(Fields.get(field, value), Fields.get(field, back));
      if (change != null) {
        return change.under("." + field.getName());
      }
    }
    return null;
  }

  private boolean firstVisit(Object value) {
    if (visited == null) {
      visited = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    return visited.add(value);
  }

  private @Nullable Change compareArrays(Object array, Object back) {
    if (Array.getLength(array) != Array.getLength(back)
        || array.getClass().componentType().isPrimitive()) {
      return Objects.deepEquals(array, back) ? null : becomes(array, back);
    }
    for (int i = 0; i < Array.getLength(array); i++) {
      Change change = compare(Array.get(array, i), Array.get(back, i));
      if (change != null) {
        return change.under("[" + i + "]");
      }
    }
    return null;
  }

  /** Names classes and not values, which may be private. */
  private static Change becomes(@Nullable Object value, @Nullable Object back) {
    String from = value == null ? "null" : value.getClass().getSimpleName();
    String to = back == null ? "null" : back.getClass().getSimpleName();
    return new Change(
        "",
        from.equals(to)
            ? "it would come back with another value"
            : "this " + from + " would come back as " + to);
  }
}
