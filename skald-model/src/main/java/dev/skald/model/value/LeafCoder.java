package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.skald.model.value.Scalars.Spelling;
import dev.skald.model.value.StoredType.Constants;
import dev.skald.model.value.StoredType.Scalar;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** For a scalar or an enum, whose value is one text. */
class LeafCoder extends Coder {
  /** Reading a number takes time by the square of its length. */
  private static final int MAX_NUMBER = 1000;

  private final Class<?> type;
  private final Spelling spelling;

  private LeafCoder(Class<?> type, Spelling spelling) {
    this.type = type;
    this.spelling = spelling;
  }

  static LeafCoder of(Class<?> scalar) {
    Class<?> type = Scalars.boxed(scalar);
    Spelling spelling = requireNonNull(Scalars.spellingOf(type));
    if (type == String.class) {
      return new OfStrings(spelling);
    }
    return type == Long.class || type == Integer.class
        ? new OfWholes(type, spelling)
        : new LeafCoder(type, spelling);
  }

  @SuppressWarnings("EnumOrdinal") // The names are in that order.
  static LeafCoder of(Constants constants) {
    Map<String, Object> byName = new HashMap<>();
    for (Object constant : constants.type().getEnumConstants()) {
      byName.put(constants.names().get(((Enum<?>) constant).ordinal()), constant);
    }
    return new LeafCoder(
        constants.type(),
        new Spelling(
            Scalar.Kind.TEXT,
            value -> constants.names().get(((Enum<?>) constants.type().cast(value)).ordinal()),
            name -> {
              Object constant = byName.get(name);
              if (constant == null) {
                throw new Fault("has the constant " + name + ", which this build lacks");
              }
              return constant;
            }));
  }

  final String print(Object value) {
    String text = spelling.print().apply(type.cast(value));
    if (spelling.kind() != Scalar.Kind.TEXT && text.length() > MAX_NUMBER) {
      throw new Fault("can't be stored: it has too many digits");
    }
    return text;
  }

  final Object parse(String text) {
    try {
      return spelling.parse().apply(text);
    } catch (Fault worded) {
      throw worded;
    } catch (RuntimeException other) {
      throw new Fault("was not stored as a value of " + type.getSimpleName());
    }
  }

  @Override
  void writePresent(ValueWriter out, Object value) {
    String text = print(value);
    if (spelling.kind() == Scalar.Kind.TEXT || !isFinite(value)) {
      out.string(text);
    } else {
      out.raw(text.getBytes(US_ASCII));
    }
  }

  static boolean isFinite(Object value) {
    return !(value instanceof Double || value instanceof Float)
        || Double.isFinite(((Number) value).doubleValue());
  }

  @Override
  Object readPresent(ValueReader in) {
    if (spelling.kind() == Scalar.Kind.TEXT) {
      return parse(in.string());
    }
    boolean quoted = in.peek() == '"';
    Object value = parse(quoted ? in.string() : in.token());
    if (quoted == isFinite(value)) {
      throw new Fault("was not stored as a value of " + type.getSimpleName());
    }
    return value;
  }

  @Override
  boolean samePresent(Object a, Object b) {
    return Objects.deepEquals(a, b);
  }

  @Override
  @Nullable Object empty() {
    return type == byte[].class ? new byte[0] : null;
  }

  private static final class OfStrings extends LeafCoder {
    OfStrings(Spelling spelling) {
      super(String.class, spelling);
    }

    @Override
    void writePresent(ValueWriter out, Object value) {
      out.string((String) value);
    }

    @Override
    Object readPresent(ValueReader in) {
      return in.string();
    }
  }

  private static final class OfWholes extends LeafCoder {
    private final boolean isLong;

    OfWholes(Class<?> type, Spelling spelling) {
      super(type, spelling);
      isLong = type == Long.class;
    }

    @Override
    void writePresent(ValueWriter out, Object value) {
      out.whole(isLong ? (long) value : (int) value);
    }

    @Override
    Object readPresent(ValueReader in) {
      return isLong ? (Object) in.whole() : (Object) in.integer();
    }
  }
}
