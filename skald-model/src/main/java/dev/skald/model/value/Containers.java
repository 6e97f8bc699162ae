package dev.skald.model.value;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;

/** The collections and maps that a field may be declared as, and what each comes back as. */
@SuppressWarnings("JdkObsolete") // Unlike an ArrayDeque, a LinkedList has equals and holds nulls.
final class Containers {
  private static final Map<Class<?>, Supplier<Collection<Object>>> COLLECTIONS =
      Map.ofEntries(
          entry(Iterable.class, ArrayList::new),
          entry(Collection.class, ArrayList::new),
          entry(SequencedCollection.class, ArrayList::new),
          entry(List.class, ArrayList::new),
          entry(ArrayList.class, ArrayList::new),
          entry(LinkedList.class, LinkedList::new),
          entry(Queue.class, LinkedList::new),
          entry(Deque.class, LinkedList::new),
          entry(ArrayDeque.class, ArrayDeque::new),
          entry(PriorityQueue.class, PriorityQueue::new),
          entry(Set.class, LinkedHashSet::new),
          entry(SequencedSet.class, LinkedHashSet::new),
          entry(HashSet.class, LinkedHashSet::new),
          entry(LinkedHashSet.class, LinkedHashSet::new),
          entry(SortedSet.class, TreeSet::new),
          entry(NavigableSet.class, TreeSet::new),
          entry(TreeSet.class, TreeSet::new));

  private static final Map<Class<?>, Supplier<Map<Object, Object>>> MAPS =
      Map.ofEntries(
          entry(Map.class, LinkedHashMap::new),
          entry(SequencedMap.class, LinkedHashMap::new),
          entry(HashMap.class, LinkedHashMap::new),
          entry(LinkedHashMap.class, LinkedHashMap::new),
          entry(SortedMap.class, TreeMap::new),
          entry(NavigableMap.class, TreeMap::new),
          entry(TreeMap.class, TreeMap::new),
          entry(ConcurrentMap.class, ConcurrentHashMap::new),
          entry(ConcurrentHashMap.class, ConcurrentHashMap::new));

  private Containers() {}

  static boolean isCollection(Class<?> declared) {
    return declared == EnumSet.class || COLLECTIONS.containsKey(declared);
  }

  static boolean sorts(Class<?> declared) {
    return declared == PriorityQueue.class
        || SortedSet.class.isAssignableFrom(declared)
        || SortedMap.class.isAssignableFrom(declared);
  }

  static boolean refusesNulls(Class<?> declared) {
    return declared == ArrayDeque.class
        || declared == EnumSet.class
        || ConcurrentMap.class.isAssignableFrom(declared)
        || (sorts(declared) && isCollection(declared));
  }

  static boolean isMap(Class<?> declared) {
    return declared == EnumMap.class || MAPS.containsKey(declared);
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // It is given only constants of that enum.
  static Supplier<Collection<Object>> collections(Class<?> declared, Class<?> item) {
    return declared == EnumSet.class
        ? () -> EnumSet.noneOf((Class) item)
        : requireNonNull(COLLECTIONS.get(declared));
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // It is given only constants of that enum.
  static Supplier<Map<Object, Object>> maps(Class<?> declared, Class<?> key) {
    return declared == EnumMap.class || (declared == Map.class && key.isEnum())
        ? () -> new EnumMap(key)
        : requireNonNull(MAPS.get(declared));
  }
}
