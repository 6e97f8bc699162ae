package dev.skald.model.value;

import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For a list, a queue or a set. */
final class CollectionCoder extends Coder {
  private final Class<?> declared;
  private final Supplier<Collection<Object>> make;
  private final Coder item;
  private final boolean isSet;
  private final boolean isList;

  /** Whether the declared type holds a sorted set without saying so. */
  private final boolean marksSorted;

  CollectionCoder(Class<?> declared, Class<?> itemClass, Coder item) {
    this.declared = declared;
    this.item = item;
    make = Containers.collections(declared, itemClass);
    isSet = Set.class.isAssignableFrom(declared);
    isList = List.class.isAssignableFrom(declared);
    marksSorted =
        isSet
            && Ordering.mayCompare(itemClass)
            && declared.isAssignableFrom(TreeSet.class)
            && !SortedSet.class.isAssignableFrom(declared);
  }

  @Override
  void writePresent(ValueWriter out, Object value) {
    Collection<?> items = (Collection<?>) value;
    if (!isList) {
      checkKind(out, items);
    }
    out.open('[');
    int index = 0;
    for (Object each : items) {
      if (index > 0) {
        out.u8(',');
      }
      try {
        item.write(out, each);
      } catch (RuntimeException thrown) {
        throw Fault.of(thrown).in(index);
      }
      index++;
    }
    out.close(']');
  }

  private void checkKind(ValueWriter out, Collection<?> items) {
    if (marksSorted && items instanceof SortedSet<?>) {
      out.u8(Marker.SORTED);
    }
    // Members that are not single values may be equal once read. Any of this is sound if a
    // record's constructor restores it.
    out.doubtful |=
        isSet
            ? !(item instanceof LeafCoder) || Ordering.isCustom(items)
            : items instanceof Set<?> || Ordering.of(items) != null;
  }

  @Override
  Object readPresent(ValueReader in) {
    return readInto(make.get(), in);
  }

  @Override
  @Nullable Object readMarked(int marker, ValueReader in) {
    return marker == Marker.SORTED && marksSorted ? readInto(new TreeSet<>(), in) : read(in);
  }

  private Object readInto(Collection<Object> items, ValueReader in) {
    in.expect('[');
    for (int index = 0; in.hasMember(index == 0, ']'); index++) {
      if (in.lenient != null) {
        in.lenient.initial = null; // Nothing says which of the initial items stands for this one.
      }
      try {
        if (!items.add(item.read(in))) {
          throw new Fault("is equal to another member of its set");
        }
      } catch (RuntimeException thrown) {
        throw Fault.of(thrown).in(index);
      }
    }
    return items;
  }

  @Override
  boolean samePresent(Object first, Object second) {
    Collection<?> a = (Collection<?>) first;
    Collection<?> b = (Collection<?>) second;
    if (a.size() != b.size() || (!isList && !sameKind(a, b))) {
      return false;
    }
    Iterator<?> others = b.iterator();
    for (Object each : a) {
      if (!item.same(each, others.next())) {
        return isSet && Ordering.<Object>sameMembers(a, b, item, member -> member, item::same);
      }
    }
    return true;
  }

  @Override
  @Nullable Fault changeInside(Object value, Object back) {
    if (!isList && !sameKind((Collection<?>) value, (Collection<?>) back)) {
      return Ordering.change(value, declared);
    }
    Iterator<?> others = ((Collection<?>) back).iterator();
    int index = 0;
    for (Object each : (Collection<?>) value) {
      Object other = others.hasNext() ? others.next() : each;
      if (!item.same(each, other)) {
        return item.change(each, other).in(index);
      }
      index++;
    }
    return null;
  }

  private static boolean sameKind(Collection<?> a, Collection<?> b) {
    return (a instanceof Set<?>) == (b instanceof Set<?>) && Ordering.of(a) == Ordering.of(b);
  }

  @Override
  @Nullable Object lend(@Nullable Object value) {
    if (value == null || Immutability.isFrozen(value)) {
      return value;
    } else if (declared == List.class) {
      return Collections.unmodifiableList((List<?>) value);
    } else if (declared == Set.class && !(value instanceof SortedSet<?>)) {
      return Collections.unmodifiableSet((Set<?>) value);
    }
    Collection<Object> copy =
        marksSorted && value instanceof SortedSet<?> ? new TreeSet<>() : make.get();
    copy.addAll((Collection<?>) value);
    return copy;
  }

  @Override
  Object empty() {
    return make.get();
  }
}
