package dev.skald.model.value;

import java.lang.invoke.MethodHandle;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * All that storage knows of a declared type. {@link TypeResolver} builds it at start-up. A
 * recursive type is a cycle, which always passes through a {@link Struct} or a {@link Choice}.
 * Those two are compared by identity.
 */
public sealed interface StoredType {
  /** The declared class, which may be primitive. */
  Class<?> type();

  /** Whether it is a container that goes by its members' natural order. */
  default boolean sorts() {
    return Containers.sorts(type());
  }

  /** Whether it is a container that can't hold a null. */
  default boolean refusesNulls() {
    return Containers.refusesNulls(type());
  }

  /** The types directly inside it. */
  default List<StoredType> parts() {
    return switch (this) {
      case Maybe maybe -> List.of(maybe.content());
      case Sequence sequence -> List.of(sequence.item());
      case Mapping mapping -> List.of(mapping.key(), mapping.value());
      case Converted converted -> List.of(converted.stored());
      case Struct struct -> struct.fields().stream().map(Field::type).toList();
      case Choice choice -> List.copyOf(choice.members().values());
      default -> List.of();
    };
  }

  /** The types at any depth inside it. It is among them only if it is recursive. */
  default Set<StoredType> descendants() {
    Set<StoredType> found = new LinkedHashSet<>();
    Deque<StoredType> left = new ArrayDeque<>(parts());
    while (!left.isEmpty()) {
      StoredType next = left.remove();
      if (found.add(next)) {
        left.addAll(next.parts());
      }
    }
    return found;
  }

  /** A single value, such as a number, a string, a time or a {@code byte[]}. */
  record Scalar(Class<?> type, Kind kind) implements StoredType {
    /** How it looks in JSON. */
    public enum Kind {
      BOOLEAN,
      WHOLE,
      NUMBER,
      TEXT,
      VOID
    }
  }

  /** An enum, with its constants' stored names in the order of their declaration. */
  record Constants(Class<?> type, List<String> names) implements StoredType {}

  /** An {@code Optional}, or one of its primitive forms. */
  record Maybe(Class<?> type, StoredType content) implements StoredType {
    /** What an {@link Optional} or one of its primitive kinds holds, or null. */
    public static @Nullable Object contentOf(@Nullable Object optional) {
      return switch (optional) {
        case OptionalInt number -> number.isPresent() ? number.getAsInt() : null;
        case OptionalLong number -> number.isPresent() ? number.getAsLong() : null;
        case OptionalDouble number -> number.isPresent() ? number.getAsDouble() : null;
        case null -> null;
        default -> ((Optional<?>) optional).orElse(null);
      };
    }
  }

  /** A list, a queue, a set or an array. */
  record Sequence(Class<?> type, StoredType item) implements StoredType {
    public boolean isSet() {
      return Set.class.isAssignableFrom(type);
    }
  }

  /** A map. It is a JSON object if its keys are single values, and a list of pairs otherwise. */
  record Mapping(Class<?> type, StoredType key, StoredType value) implements StoredType {
    public boolean hasTextKeys() {
      StoredType stored = key instanceof Converted converted ? converted.stored() : key;
      return stored instanceof Scalar || stored instanceof Constants;
    }
  }

  /** Any JSON: an {@code Object}, a {@code Number} or one of Jackson's trees. */
  record Raw(Class<?> type) implements StoredType {}

  /** A class that the application has declared with {@code storeAs}. */
  record Converted(
      Class<?> type, StoredType stored, Function<Object, Object> to, Function<Object, Object> from)
      implements StoredType {}

  /**
   * One of a record's components.
   *
   * @param index its place among all the components
   * @param added the JSON in its {@code @Added} annotation, if it has one
   * @param getter takes the record as an {@code Object}, and returns the component's own class
   */
  record Field(
      String name,
      int index,
      StoredType type,
      boolean nullable,
      @Nullable String added,
      MethodHandle getter) {
    /** As {@link #of} for each of a record's {@code fields}, at the cost of one. */
    public static Function<Object, @Nullable Object[]> valuesOf(Field[] fields) {
      MethodHandle values = RecordHandles.valuesOf(fields);
      return record -> {
        try {
          return (Object[]) (Object) values.invokeExact(record);
        } catch (RuntimeException | Error unchecked) {
          throw unchecked;
        } catch (Throwable impossible) {
          throw new IllegalStateException(impossible);
        }
      };
    }

    /** Its value in {@code record}. None of the application's code runs. */
    public @Nullable Object of(Object record) {
      try {
        return getter.invoke(record);
      } catch (RuntimeException | Error unchecked) {
        throw unchecked;
      } catch (Throwable impossible) {
        throw new IllegalStateException(impossible);
      }
    }
  }

  /** A record. */
  final class Struct implements StoredType {
    private final Class<?> type;
    final List<Field> fields = new ArrayList<>();
    @Nullable Field unknown;

    Struct(Class<?> type) {
      this.type = type;
    }

    @Override
    public Class<?> type() {
      return type;
    }

    /** Its components, but for an {@code Unknown}. */
    public List<Field> fields() {
      return Collections.unmodifiableList(fields);
    }

    /** Whether it has an {@code Unknown} component. */
    public boolean keepsUnknown() {
      return unknown != null;
    }
  }

  /** A sealed interface, or one that lists its subtypes. */
  final class Choice implements StoredType {
    private final Class<?> type;
    final Map<String, StoredType> members = new LinkedHashMap<>();

    Choice(Class<?> type) {
      this.type = type;
    }

    @Override
    public Class<?> type() {
      return type;
    }

    /** By tag. A member is a record, an enum or a converted class, and never another choice. */
    public Map<String, StoredType> members() {
      return Collections.unmodifiableMap(members);
    }
  }
}
