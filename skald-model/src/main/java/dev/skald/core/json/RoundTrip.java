package dev.skald.core.json;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.annotation.JsonDeserialize;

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

  /** Two instances, by their identity. */
  private record Pair(Object value, Object back) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Pair pair && pair.value == value && pair.back == back;
    }

    @Override
    public int hashCode() {
      return 31 * System.identityHashCode(value) + System.identityHashCode(back);
    }
  }

  /** Instances of the application's classes already compared, since those may form a cycle. */
  private @Nullable Set<Pair> entered;

  /** The same pairs, in the order in which they were entered. */
  private final List<Pair> trail = new ArrayList<>();

  /** Whether a sorted map or set must go on sorting. */
  private final boolean exact;

  /** Whether one has not, or a number has changed its class. */
  private boolean inexact;

  private RoundTrip(boolean exact) {
    this.exact = exact;
  }

  static void requireSame(@Nullable Object value, @Nullable Object back) {
    require(new RoundTrip(true).compare(value, back));
  }

  /** As {@link #requireSame}, but gives true for a change that {@link ClassMarks} may prevent. */
  static boolean needsMarks(@Nullable Object value, @Nullable Object back) {
    RoundTrip trip = new RoundTrip(false);
    require(trip.compare(value, back));
    return trip.inexact;
  }

  static boolean same(@Nullable Object value, @Nullable Object other) {
    return new RoundTrip(false).compare(value, other) == null;
  }

  private static void require(@Nullable Change change) {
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
      case Number number when back instanceof Number other -> compareNumbers(number, other);
      case Map<?, ?> map when back instanceof Map<?, ?> other -> compareMaps(map, other);
      case Collection<?> items
          when back instanceof Collection<?> other
              && items instanceof Set<?> == other instanceof Set<?> ->
          compareItems(items, other);
      case Map.Entry<?, ?> entry
          when back instanceof Map.Entry<?, ?> other && Annotations.isJdk(entry.getClass()) ->
          compare(
              Arrays.asList(entry.getKey(), entry.getValue()),
              Arrays.asList(other.getKey(), other.getValue()));
      case AtomicReference<?> reference when back instanceof AtomicReference<?> other ->
          compare(reference.get(), other.get());
      case JsonNode tree -> tree.toString().equals(back.toString()) ? null : becomes(value, back);
      default -> compareObjects(value, back);
    };
  }

  private static @Nullable Object content(@Nullable Object value) {
    return value instanceof Optional<?> optional ? optional.orElse(null) : value;
  }

  private @Nullable Change compareNumbers(Number value, Number back) {
    if (!sameNumber(value, back)) {
      return becomes(value, back);
    }
    // Where no mark can keep its class, it comes back by its size, as a client's number does.
    inexact |= value.getClass() != back.getClass();
    return null;
  }

  private boolean tolerate() {
    inexact = true;
    return !exact;
  }

  private static boolean sameNumber(Number value, Number back) {
    try {
      return value.equals(back)
          || new BigDecimal(value.toString()).compareTo(new BigDecimal(back.toString())) == 0;
    } catch (NumberFormatException notDecimal) {
      return false;
    }
  }

  private @Nullable Change compareMaps(Map<?, ?> map, Map<?, ?> back) {
    Change change = compareContainers(map, back);
    if (change != null) {
      return change;
    }
    if (map.size() != back.size() || compareMembers(map.keySet(), back.keySet()) != null) {
      return new Change("", "its keys would come back changed");
    }
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      change =
          back.containsKey(entry.getKey())
              ? compare(entry.getValue(), back.get(entry.getKey()))
              : new Change("", "its key would come back changed");
      if (change != null) {
        return change.under("." + entry.getKey());
      }
    }
    return null;
  }

  private @Nullable Change compareItems(Collection<?> items, Collection<?> back) {
    Change change = compareContainers(items, back);
    if (change != null) {
      return change;
    }
    if (items.size() != back.size()) {
      return new Change("", "it would come back with " + back.size() + " items");
    }
    return items instanceof Set<?> ? compareMembers(items, back) : compareInOrder(items, back);
  }

  private @Nullable Change compareInOrder(Collection<?> items, Collection<?> back) {
    Iterator<?> others = back.iterator();
    int index = 0;
    for (Object item : items) {
      Change change = compare(item, others.next());
      if (change != null) {
        return change.under("[" + index + "]");
      }
      index++;
    }
    return null;
  }

  /** A set that is declared as a HashSet has no order to keep. */
  private @Nullable Change compareMembers(Collection<?> members, Collection<?> back) {
    int before = trail.size();
    Change change = compareInOrder(members, back);
    if (change == null) {
      return null;
    }
    forgetSince(before);
    if (pairUp(members, back, member -> member)) {
      return null;
    }
    forgetSince(before);
    // Members that have an array, or no equals of their own, are found by their JSON.
    return pairUp(members, back, RoundTrip::digest) ? null : change;
  }

  /** Whether each member is the same as one of its own, among the others that share its key. */
  private boolean pairUp(
      Collection<?> members,
      Collection<?> others,
      Function<@Nullable Object, @Nullable Object> keyOf) {
    Map<@Nullable Object, List<@Nullable Object>> unpaired = new HashMap<>();
    for (Object other : others) {
      unpaired.computeIfAbsent(keyOf.apply(other), any -> new ArrayList<>(1)).add(other);
    }
    for (Object member : members) {
      if (!removeSame(member, unpaired.getOrDefault(keyOf.apply(member), List.of()))) {
        return false;
      }
    }
    return true;
  }

  private boolean removeSame(@Nullable Object member, List<@Nullable Object> candidates) {
    for (int i = candidates.size() - 1; i >= 0; i--) {
      int before = trail.size();
      if (compare(member, candidates.get(i)) == null) {
        candidates.remove(i);
        return true;
      }
      forgetSince(before);
    }
    return false;
  }

  private static long digest(@Nullable Object member) {
    try {
      return BodyDigest.loose("", Mappers.STORE.writeValueAsBytes(member));
    } catch (JacksonException unwritable) {
      return 0;
    }
  }

  /** What was compared with the wrong member of a set must be compared again with the next. */
  private void forgetSince(int size) {
    while (entered != null && trail.size() > size) {
      entered.remove(trail.removeLast());
    }
  }

  /** Compares all but the contents. */
  private @Nullable Change compareContainers(Object value, Object back) {
    if (losesComparator(value, back)) {
      return new Change("", "its comparator would be lost; use the natural order, or a list");
    }
    if (sorts(value) && !sorts(back) && (value instanceof Queue<?> || !tolerate())) {
      return new Change(
          "",
          "it would come back as a collection that does not sort; declare it as a "
              + value.getClass().getSimpleName());
    }
    if (addsFields(value.getClass())) {
      return value.getClass() == back.getClass()
          ? compareFields(value, back)
          : becomes(value, back);
    }
    return null;
  }

  private static boolean sorts(Object container) {
    return container instanceof SortedMap<?, ?>
        || container instanceof SortedSet<?>
        || container instanceof PriorityQueue<?>
        || container instanceof PriorityBlockingQueue<?>;
  }

  /** Whether it extends one of the JDK's finished collections with state of its own. */
  private static boolean addsFields(Class<?> container) {
    Class<?> base = container;
    while (!Annotations.isJdk(base)) {
      base = base.getSuperclass();
    }
    return base != container
        && base != Object.class
        && !Modifier.isAbstract(base.getModifiers())
        && !Fields.stored(container).isEmpty();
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
          case PriorityBlockingQueue<?> queue -> queue.comparator();
          default -> null;
        };
    return comparator == null || comparator == Comparator.naturalOrder()
        ? null
        : comparator.getClass();
  }

  /** The application's own {@code equals} may go by an id alone, so it is never asked. */
  private @Nullable Change compareObjects(Object value, Object back) {
    Class<?> type = value.getClass();
    if (!type.isArray() && (value instanceof Enum<?> || Annotations.isJdk(type))) {
      return value.equals(back) || sameWithoutEquals(value, back) ? null : becomes(value, back);
    }
    if (type != back.getClass()) {
      return becomes(value, back);
    }
    return type.isArray() ? compareArrays(value, back) : compareFields(value, back);
  }

  /** For those of the JDK's classes that Jackson stores, and that have no {@code equals}. */
  private static boolean sameWithoutEquals(Object value, Object back) {
    return value.getClass() == back.getClass()
        && (value instanceof CharSequence
            || value instanceof AtomicBoolean
            || (value instanceof Pattern pattern && pattern.flags() == ((Pattern) back).flags()))
        && value.toString().equals(back.toString());
  }

  private @Nullable Change compareFields(Object value, Object back) {
    if (value instanceof Record) {
      return compareEachField(value, back);
    }
    if (entered == null) {
      entered = new HashSet<>();
    }
    Pair pair = new Pair(value, back);
    if (!entered.add(pair)) {
      return null;
    }
    trail.add(pair);
    return compareEachField(value, back);
  }

  private @Nullable Change compareEachField(Object value, Object back) {
    for (Field field : Fields.stored(value.getClass())) {
      Change change = compare(asDeclared(field, Fields.get(field, value)), Fields.get(field, back));
      if (change != null) {
        return change.under("." + field.getName());
      }
    }
    return null;
  }

  /** A field that names the class to read it as has not asked to go on sorting. */
  private static @Nullable Object asDeclared(Field field, @Nullable Object value) {
    if (value == null
        || !sorts(value)
        || comparatorOf(value) != null
        || addsFields(value.getClass())) {
      return value;
    }
    JsonDeserialize read = field.getAnnotation(JsonDeserialize.class);
    if (read == null || read.as() == Void.class) {
      return value;
    }
    return switch (value) {
      case Map<?, ?> map -> new LinkedHashMap<>(map);
      case Set<?> set -> new LinkedHashSet<>(set);
      default -> value;
    };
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
