package dev.skald.core.json;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;

/** Results that may give their items only once, though a large answer is written twice. */
final class OneShotValues {
  private OneShotValues() {}

  static boolean mayBe(JavaType type) {
    return type.hasRawClass(Stream.class)
        || type.hasRawClass(Iterator.class)
        || type.hasRawClass(Iterable.class);
  }

  /** Gives a value of {@code type} with all the items of {@code value}, each time it is asked. */
  static Supplier<@Nullable Object> repeatable(JavaType type, @Nullable Object value) {
    if (value == null || !mayBe(type)) {
      return () -> value;
    }
    List<@Nullable Object> items = new ArrayList<>();
    if (type.hasRawClass(Stream.class)) {
      try (Stream<?> stream = (Stream<?>) value) {
        stream.forEachOrdered(items::add);
      }
      return items::stream;
    }
    if (type.hasRawClass(Iterator.class)) {
      ((Iterator<?>) value).forEachRemaining(items::add);
      return items::iterator;
    }
    ((Iterable<?>) value).forEach(items::add);
    return () -> items;
  }
}
