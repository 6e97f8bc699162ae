package dev.skald.model.value;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** How a collection or a map places its members, which {@code equals} does not compare. */
final class Ordering {
  private Ordering() {}

  /** Whether values of that class can have a natural order. */
  static boolean mayCompare(Class<?> type) {
    return Comparable.class.isAssignableFrom(type)
        || !(Modifier.isFinal(type.getModifiers()) || JsonNode.class.isAssignableFrom(type));
  }

  /** The class of its comparator, {@code Comparable} for the natural order, or null for none. */
  static @Nullable Class<?> of(Object container) {
    return switch (container) {
      case SortedSet<?> set -> classOf(set.comparator());
      case SortedMap<?, ?> map -> classOf(map.comparator());
      case PriorityQueue<?> queue -> classOf(queue.comparator());
      case PriorityBlockingQueue<?> queue -> classOf(queue.comparator());
      case IdentityHashMap<?, ?> map -> map.getClass();
      default -> null;
    };
  }

  private static Class<?> classOf(@Nullable Comparator<?> comparator) {
    return comparator == null || comparator.equals(Comparator.naturalOrder())
        ? Comparable.class
        : comparator.getClass();
  }

  /** Whether it has an order that can't be stored. */
  static boolean isCustom(Object container) {
    Class<?> order = of(container);
    return order != null && order != Comparable.class;
  }

  static Fault change(Object container, Class<?> declared) {
    return new Fault(
        isCustom(container)
            ? "can't be stored: its comparator would be lost"
            : "can't be stored: a %s would come back as a plain %s"
                .formatted(container.getClass().getSimpleName(), declared.getSimpleName()));
  }

  /** Pairs off the members of two collections of one size, whose orders differ. */
  static <T> boolean sameMembers(
      Collection<? extends T> a,
      Collection<? extends T> b,
      Coder keys,
      Function<T, @Nullable Object> key,
      BiPredicate<T, T> same) {
    List<T> left = new ArrayList<>(a);
    List<T> right = new ArrayList<>(b);
    pairOff(left, right, key, same);
    // Members that lack equals are found by what is stored for them.
    pairOff(left, right, member -> hash(keys, key.apply(member)), same);
    return left.isEmpty();
  }

  /** Takes each pair that is the same out of both lists. Only those with equal hints are tried. */
  private static <T> void pairOff(
      List<T> left, List<T> right, Function<T, @Nullable Object> hint, BiPredicate<T, T> same) {
    Map<Object, List<T>> unpaired = new HashMap<>();
    for (T member : right) {
      unpaired.computeIfAbsent(hint.apply(member), none -> new ArrayList<>(1)).add(member);
    }
    left.removeIf(
        member -> {
          Iterator<T> candidates = unpaired.getOrDefault(hint.apply(member), List.of()).iterator();
          while (candidates.hasNext()) {
            if (same.test(member, candidates.next())) {
              candidates.remove();
              return true;
            }
          }
          return false;
        });
    right.clear();
    unpaired.values().forEach(right::addAll);
  }

  /** A sum over the pieces between JSON's punctuation, so the order of an inner set is lost. */
  private static long hash(Coder coder, @Nullable Object value) {
    Output json = coder.encode(value).u8(',');
    long sum = 0;
    for (int from = 0, at = 0; at < json.size(); at++) {
      if (",[]{}".indexOf(json.array()[at]) >= 0) {
        sum += Bytes.hash(json.array(), from, at - from);
        from = at + 1;
      }
    }
    return sum;
  }
}
