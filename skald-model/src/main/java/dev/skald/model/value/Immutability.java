package dev.skald.model.value;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells whether no part of a value can be changed, so that it is safe to share. */
public final class Immutability {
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
          if (!type.isRecord()) {
            return new Doubts(
                isScalar(type) || type == Optional.class || type.getNestHost() == FROZEN,
                List.of());
          }
          List<Field> fields =
              Stream.of(type.getDeclaredFields())
                  .filter(field -> !Modifier.isStatic(field.getModifiers()))
                  .filter(field -> !isScalar(field.getType()))
                  .toList();
          return new Doubts(fields.stream().allMatch(Field::trySetAccessible), fields);
        }
      };

  private Immutability() {}

  /** Whether a collection or a map can't be changed, whatever its members can. */
  static boolean isFrozen(Object container) {
    return DOUBTS.get(container.getClass()).possible();
  }

  public static boolean holds(@Nullable Object value) {
    if (value == null) {
      return true;
    }
    Doubts doubts = DOUBTS.get(value.getClass());
    if (!doubts.possible()) {
      return false;
    }
    if (value instanceof Record) {
      for (int i = 0; i < doubts.fields().size(); i++) {
        if (!holds(valueOf(doubts.fields().get(i), value))) {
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

  private static @Nullable Object valueOf(Field field, Object record) {
    try {
      return field.get(record);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(field + " was made accessible", e);
    }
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
        && type != Date.class
        && (Enum.class.isAssignableFrom(type)
            || Scalars.kindOf(type) != null
            || type.getPackageName().equals("java.time"));
  }
}
