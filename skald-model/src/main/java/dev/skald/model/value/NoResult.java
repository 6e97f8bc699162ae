package dev.skald.model.value;

import java.lang.reflect.Constructor;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets the {@code Optional} of a conditional step be present when the step ran and has no result.
 * Plans see such a step as an {@code Optional<Void>}, whose {@code map} casts what it holds to
 * {@code Void}, so nothing but an instance of that will do.
 */
public final class NoResult {
  public static final Object INSTANCE = newVoid();

  private static final Optional<Object> RAN = Optional.of(INSTANCE);

  private NoResult() {}

  /** As a saga's own result it is empty, so that clients see null. */
  public static @Nullable Object hidden(@Nullable Object value) {
    return RAN.equals(value) ? Optional.empty() : value;
  }

  /** Makes it as deserialization would. The compiler warns of any direct use of that factory. */
  private static Object newVoid() {
    try {
      Class<?> type = Class.forName("sun.reflect.ReflectionFactory");
      Object factory = type.getMethod("getReflectionFactory").invoke(null);
      Object constructor =
          type.getMethod("newConstructorForSerialization", Class.class, Constructor.class)
              .invoke(factory, Void.class, Object.class.getConstructor());
      return ((Constructor<?>) constructor).newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Skald needs the module jdk.unsupported", e);
    }
  }

  /** Stores it as {@code true}. Anything else reads as null, so a result can be withdrawn. */
  static final class VoidCoder extends Coder {
    @Override
    void writePresent(ValueWriter out, Object value) {
      out.bool(true);
    }

    @Override
    @Nullable Object read(ValueReader in) {
      return Boolean.TRUE.equals(RawCoder.ANY.read(in)) ? INSTANCE : null;
    }

    @Override
    Object readPresent(ValueReader in) {
      return INSTANCE;
    }
  }
}
