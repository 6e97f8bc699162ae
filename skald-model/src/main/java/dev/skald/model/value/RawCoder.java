package dev.skald.model.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** For a field of type {@code Object} or {@code Number}, which holds JSON's own values. */
final class RawCoder extends Coder {
  /** Each has the marker at its place after {@link Marker#FIRST_NUMBER}. Add only at the end. */
  private static final List<Class<?>> NUMBER_CLASSES =
      List.of(
          Integer.class,
          Long.class,
          BigInteger.class,
          BigDecimal.class,
          Double.class,
          Float.class,
          Short.class,
          Byte.class);

  private static final List<LeafCoder> NUMBERS =
      NUMBER_CLASSES.stream().map(LeafCoder::of).toList();

  static final RawCoder ANY = new RawCoder(Object.class);

  private final Class<?> declared;
  private final CollectionCoder lists = new CollectionCoder(List.class, Object.class, this);
  private final MapCoder maps =
      new MapCoder(Map.class, String.class, LeafCoder.of(String.class), this);

  RawCoder(Class<?> declared) {
    this.declared = declared;
  }

  @Override
  void writePresent(ValueWriter out, Object value) {
    int number = NUMBER_CLASSES.indexOf(value.getClass());
    if (number >= 0) {
      LeafCoder coder = NUMBERS.get(number);
      if (!LeafCoder.isFinite(value)
          || unmarked(coder.print(value)).getClass() != value.getClass()) {
        out.u8(Marker.FIRST_NUMBER + number);
      }
      coder.writePresent(out, value);
    } else if (value instanceof String text) {
      out.string(text);
    } else if (value instanceof Boolean flag) {
      out.bool(flag);
    } else if (value instanceof List<?>) {
      lists.writePresent(out, value);
    } else if (value instanceof Map<?, ?> map
        && map.keySet().stream().allMatch(String.class::isInstance)) {
      maps.writePresent(out, value);
    } else if (out.undeclared != null) {
      Undeclared.write(out, out.undeclared, value);
    } else {
      throw new Fault(
          "can't be stored: it is declared as %s, which can't say that it holds a %s. Declare its type"
              .formatted(declared.getSimpleName(), value.getClass().getName()));
    }
  }

  /** A whole number has the narrowest class that holds it, and any other keeps its digits. */
  private static Number unmarked(String token) {
    if (token.indexOf('.') >= 0 || token.indexOf('E') >= 0 || token.indexOf('e') >= 0) {
      return new BigDecimal(token);
    }
    BigInteger whole = new BigInteger(token);
    if (whole.bitLength() < Integer.SIZE) {
      return whole.intValue();
    }
    return whole.bitLength() < Long.SIZE ? (Number) whole.longValue() : whole;
  }

  @Override
  Object readPresent(ValueReader in) {
    return declared.cast(
        switch (in.peek()) {
          case '"' -> in.string();
          case '[' -> lists.readPresent(in);
          case '{' -> maps.readPresent(in);
          case 't', 'f' -> in.bool();
          default -> unmarked(in.token());
        });
  }

  @Override
  @Nullable Object readMarked(int marker, ValueReader in) {
    if (marker >= Marker.FIRST_NUMBER) {
      return NUMBERS.get(marker - Marker.FIRST_NUMBER).readPresent(in);
    }
    // A sorted set's members need not be comparable as JSON's own values.
    return in.peek() == '{' ? declared.cast(maps.readMarked(marker, in)) : read(in);
  }

  @Override
  @Nullable Fault changeInside(Object value, Object back) {
    if (value instanceof List<?> && back instanceof List<?>) {
      return lists.changeInside(value, back);
    }
    return (value instanceof Map<?, ?> && back instanceof Map<?, ?>)
        ? maps.changeInside(value, back)
        : null;
  }

  @Override
  boolean samePresent(Object a, Object b) {
    if (a instanceof List<?> && b instanceof List<?>) {
      return lists.samePresent(a, b);
    }
    return (a instanceof Map<?, ?> && b instanceof Map<?, ?>)
        ? maps.samePresent(a, b)
        : a.equals(b);
  }
}
