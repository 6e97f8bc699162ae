package dev.skald.model.value;

import static dev.skald.model.value.StoredType.Maybe.contentOf;

import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Stores an optional as its content or as null, so a field can become one with no migration. A null
 * in place of an optional counts as an empty one.
 */
final class OptionalCoder extends Coder {
  private final Class<?> type;
  private final Coder content;

  OptionalCoder(Class<?> type, Coder content) {
    this.type = type;
    this.content = content;
  }

  private Object holding(@Nullable Object value) {
    if (type == Optional.class) {
      return Optional.ofNullable(value);
    } else if (type == OptionalInt.class) {
      return value == null ? OptionalInt.empty() : OptionalInt.of((int) value);
    } else if (type == OptionalLong.class) {
      return value == null ? OptionalLong.empty() : OptionalLong.of((long) value);
    }
    return value == null ? OptionalDouble.empty() : OptionalDouble.of((double) value);
  }

  @Override
  void writePresent(ValueWriter out, Object optional) {
    Object value = contentOf(optional);
    if (value == null) {
      out.raw(ValueWriter.NULL);
      return;
    }
    if (content instanceof OptionalCoder || content instanceof TreeCoder) {
      out.u8(Marker.PRESENT); // Those may write a null of their own.
    }
    content.writePresent(out, value);
  }

  @Override
  Object read(ValueReader in) {
    return in.take(ValueWriter.NULL) ? empty() : readPresent(in);
  }

  @Override
  Object readPresent(ValueReader in) {
    if (in.take(Marker.PRESENT) && content instanceof TreeCoder tree && in.peek() == 'n') {
      return holding(tree.readMarked(Marker.PRESENT, in)); // Stored before it was optional.
    }
    if (in.lenient != null) {
      in.lenient.initial = contentOf(in.lenient.initial);
    }
    return holding(content.read(in));
  }

  @Override
  boolean same(@Nullable Object a, @Nullable Object b) {
    return content.same(contentOf(a), contentOf(b));
  }

  @Override
  Fault changeInside(Object value, Object back) {
    return content.change(contentOf(value), contentOf(back));
  }

  @Override
  Object empty() {
    return holding(null);
  }
}
