package dev.skald.core.json;

import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Tells whether no part of a value can be changed, so that it is safe to share. */
final class Immutability {
  private static final Set<Class<?>> SCALARS =
      Set.of(
          String.class,
          Boolean.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          BigDecimal.class,
          UUID.class);

  /** The class of which {@code List.of}, {@code Set.of} and {@code Map.of} make nested classes. */
  private static final Class<?> FROZEN = List.of().getClass().getNestHost();

  /**
   * What a value's class leaves open.
   *
   * @param possible false if its values can always be changed
   * @param fields those of a record's fields whose own types do not settle the matter
   */
  private record Doubts(boolean possible, List<Field> fields) {}

  private static final ClassValue<Doubts> DOUBTS =
      new ClassValue<>() {
        @Override
        protected Doubts computeValue(Class<?> type) {
          return type.isRecord()
              ? new Doubts(
                  true, Fields.all(type).stream().filter(f -> !isScalar(f.getType())).toList())
              : new Doubts(
                  isScalar(type) || type == Optional.class || type.getNestHost() == FROZEN,
                  List.of());
        }
      };

  private Immutability() {}

  static boolean holds(@Nullable Object value) {
    if (value == null) {
      return true;
    }
    Doubts doubts = DOUBTS.get(value.getClass());
    if (!doubts.possible()) {
      return false;
    }
    if (value instanceof Record) {
      for (int i = 0; i < doubts.fields().size(); i++) {
        if (!holds(Fields.get(doubts.fields().get(i), value))) {
          return false;
        }
      }
      return true;
    }
    return switch (value) {
      case Collection<?> items -> allHold(items);
      case Map<?, ?> map -> allHold(map.keySet()) && allHold(map.values());
      case Optional<?> optional -> holds(optional.orElse(null));
      default -> true;
    };
  }

  private static boolean allHold(Collection<?> items) {
    for (Object item : items) {
      if (!holds(item)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isScalar(Class<?> type) {
    return !type.isArray()
        && (type.isPrimitive()
            || Enum.class.isAssignableFrom(type)
            || SCALARS.contains(type)
            || type.getPackageName().equals("java.time"));
  }
}
