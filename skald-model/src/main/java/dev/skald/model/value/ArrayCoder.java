package dev.skald.model.value;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores an array as a list. */
final class ArrayCoder extends Coder {
  private final Class<?> itemClass;
  private final CollectionCoder list;

  ArrayCoder(Class<?> itemClass, Coder item) {
    this.itemClass = itemClass;
    list = new CollectionCoder(List.class, itemClass, item);
  }

  static List<@Nullable Object> itemsOf(Object array) {
    List<@Nullable Object> items = new ArrayList<>();
    for (int i = 0; i < Array.getLength(array); i++) {
      items.add(Array.get(array, i));
    }
    return items;
  }

  private Object arrayOf(List<?> items) {
    Object array = Array.newInstance(itemClass, items.size());
    for (int i = 0; i < items.size(); i++) {
      Array.set(array, i, items.get(i));
    }
    return array;
  }

  @Override
  void writePresent(ValueWriter out, Object value) {
    list.writePresent(out, itemsOf(value));
  }

  @Override
  Object readPresent(ValueReader in) {
    return arrayOf((List<?>) list.readPresent(in));
  }

  @Override
  boolean samePresent(Object a, Object b) {
    return list.samePresent(itemsOf(a), itemsOf(b));
  }

  @Override
  @Nullable Object lend(@Nullable Object value) {
    return value == null ? null : arrayOf(itemsOf(value));
  }

  @Override
  Object empty() {
    return arrayOf(List.of());
  }
}
