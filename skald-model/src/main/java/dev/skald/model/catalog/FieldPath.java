package dev.skald.model.catalog;

import dev.skald.model.json.Json;
import dev.skald.model.value.Names;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/** Leads from a record to one of its fields, through nested records and {@code Optional}s. */
final class FieldPath {
  private static final Pattern HALF_CHARACTER = Pattern.compile("\\p{Cs}");
  private static final Set<Class<?>> WHOLE =
      Set.of(Long.class, Integer.class, Short.class, Byte.class);
  private static final Set<Class<?>> OTHERS =
      Set.of(String.class, Boolean.class, UUID.class, LocalDate.class);

  private static final ClassValue<Map<String, Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> type) {
          Map<String, Method> accessors = new HashMap<>();
          if (type.isRecord()) {
            for (RecordComponent component : type.getRecordComponents()) {
              Method accessor = component.getAccessor();
              accessor.setAccessible(true);
              accessors.put(component.getName(), accessor);
            }
          }
          return accessors;
        }
      };

  final String name;
  final List<String> steps;
  final Class<?> type;

  /** Throws IllegalArgumentException if {@code root} has no such field. */
  FieldPath(JavaType root, String name) {
    this.name = name;
    steps = List.of(name.split("\\.", -1));
    JavaType at = root;
    for (String step : steps) {
      Method accessor = ACCESSORS.get(at.getRawClass()).get(step);
      if (accessor == null) {
        throw new IllegalArgumentException(
            "there is no field \"%s\", since %s has only %s"
                .formatted(
                    name,
                    at.getRawClass().getSimpleName(),
                    new TreeSet<>(ACCESSORS.get(at.getRawClass()).keySet())));
      }
      at =
          Json.mapper()
              .getTypeFactory()
              .resolveMemberType(accessor.getGenericReturnType(), at.getBindings());
      at = at.hasRawClass(Optional.class) ? at.containedTypeOrUnknown(0) : at;
    }
    type = MethodType.methodType(at.getRawClass()).wrap().returnType();
  }

  /** Whether it is that component of the root, or lies inside it. */
  boolean startsWith(String component) {
    return steps.getFirst().equals(component);
  }

  boolean isWholeNumber() {
    return WHOLE.contains(type);
  }

  /**
   * Throws IllegalArgumentException unless equal values of the field have one and the same text.
   */
  FieldPath requireComparable() {
    if (!isWholeNumber() && !type.isEnum() && !OTHERS.contains(type)) {
      throw new IllegalArgumentException(
          "%s is a %s, but must be text, a whole number, a boolean, an enum, a UUID or a LocalDate"
              .formatted(name, type.getSimpleName()));
    }
    return this;
  }

  /** Null if it is absent, as it also is from another version's input that has no such field. */
  static @Nullable Object valueIn(@Nullable Object record, List<String> steps) {
    Object at = record;
    for (String step : steps) {
      Method accessor = at == null ? null : ACCESSORS.get(at.getClass()).get(step);
      if (accessor == null) {
        return null;
      }
      try {
        at = accessor.invoke(at);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("The indexed field " + step + " can't be read", e);
      }
      at = contentOf(at);
    }
    return "".equals(at) ? null : at;
  }

  private static @Nullable Object contentOf(@Nullable Object value) {
    return switch (value) {
      case Optional<?> optional -> contentOf(optional.orElse(null));
      case OptionalInt number -> number.isPresent() ? number.getAsInt() : null;
      case OptionalLong number -> number.isPresent() ? number.getAsLong() : null;
      case OptionalDouble number -> number.isPresent() ? number.getAsDouble() : null;
      case JsonNode tree when tree.isNull() -> null;
      case null, default -> value;
    };
  }

  /**
   * What a value is filed under: a constant's stored name, which outlasts its name in Java, or else
   * its text as clients see it.
   */
  static String filedAs(Object value) {
    if (value instanceof Enum<?> constant) {
      return Names.of(constant);
    }
    return HALF_CHARACTER.matcher(value.toString()).replaceAll("\uFFFD");
  }

  /** The text that the field has when it equals {@code given}. Throws if it never can. */
  String canonical(String given) {
    String text;
    try {
      text = parse(given);
    } catch (IllegalArgumentException | DateTimeException malformed) {
      text = "";
    }
    if (text.isEmpty()) {
      throw new IllegalArgumentException("the value of " + name + " must be " + expected());
    }
    return text;
  }

  private String parse(String given) {
    if (isWholeNumber()) {
      return Long.toString(Long.parseLong(given));
    } else if (type == UUID.class) {
      return UUID.fromString(given).toString();
    } else if (type == LocalDate.class) {
      return LocalDate.parse(given).toString();
    } else if (type.isEnum()) {
      List<String> stored = Stream.of(type.getEnumConstants()).map(FieldPath::filedAs).toList();
      int inJava = choices().indexOf(given);
      return inJava >= 0 ? stored.get(inJava) : stored.contains(given) ? given : "";
    }
    return type == String.class || choices().contains(given) ? filedAs(given) : "";
  }

  private List<String> choices() {
    return type.isEnum()
        ? Stream.of(type.getEnumConstants()).map(IndexModel::textOf).toList()
        : List.of("true", "false");
  }

  private String expected() {
    if (type.isEnum() || type == Boolean.class) {
      return "one of " + choices();
    }
    return isWholeNumber()
        ? "a whole number"
        : type == String.class ? "some text" : "a " + type.getSimpleName();
  }
}
