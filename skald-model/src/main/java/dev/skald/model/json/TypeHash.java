package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Sha256;
import java.lang.annotation.Annotation;
import java.lang.reflect.Constructor;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.introspect.BeanPropertyDefinition;

/**
 * Hashes what a type's JSON does not say for itself: its migrations, and the whole declaration of
 * each class in it that is not {@linkplain Annotations#isPlain plain}. A type with neither has the
 * hash 0. Clients compare stored hashes with their own, so the method must not change.
 *
 * @param covered the classes whose fields are all part of the hash
 */
record TypeHash(long value, Set<Class<?>> covered) {
  static TypeHash of(JavaType type, ToIntFunction<Class<?>> migrations) {
    Walk walk = new Walk(migrations);
    return new TypeHash(walk.customizations(type), walk.covered);
  }

  private static final class Walk {
    /** A generic record may hold itself with ever longer arguments. */
    private static final int MAX_DEPTH = 64;

    private final ToIntFunction<Class<?>> migrations;
    private final Set<Class<?>> covered = new HashSet<>();
    private final Map<List<Object>, Long> known = new HashMap<>();
    private int depth;

    Walk(ToIntFunction<Class<?>> migrations) {
      this.migrations = migrations;
    }

    /** Containers count for nothing, so that a list may be read as an array. */
    long customizations(JavaType type) {
      Class<?> raw = type.getRawClass();
      if (isBuiltIn(raw)) {
        return parts(type).mapToLong(this::customizations).sum();
      } else if (!Annotations.isPlain(raw)) {
        return declaration(type);
      }
      return once(
          List.of("customizations", type),
          () -> {
            long sum = named("migrations", migrations.applyAsInt(raw));
            for (RecordField field : fields(type)) {
              sum += named(field.name(), customizations(field.type()));
            }
            return sum + subtypes(raw).mapToLong(this::customizations).sum();
          });
    }

    private long declaration(JavaType type) {
      Class<?> raw = type.getRawClass();
      if (isBuiltIn(raw)) {
        String name = raw.isArray() ? "[]" : raw.getSimpleName();
        return hash(name + parts(type).map(this::declaration).toList());
      }
      covered.add(raw);
      return once(
          List.of("declaration", type),
          () -> {
            long sum = hash(annotations(raw)) + named("migrations", migrations.applyAsInt(raw));
            if (raw.isEnum()) {
              return sum
                  + hash(
                      Stream.of(raw.getEnumConstants())
                          .map(constant -> ((Enum<?>) constant).name())
                          .collect(joining(" ")));
            }
            // An array or an own serializer may go by the order of a record's components.
            for (RecordField field : fields(type)) {
              sum = hash(sum + field.name() + declaration(field.type()));
            }
            for (BeanPropertyDefinition property : properties(type)) {
              sum += named(property.getName(), declaration(property.getPrimaryType()));
            }
            return sum
                + parts(type).mapToLong(this::declaration).sum()
                + subtypes(raw).mapToLong(this::declaration).sum();
          });
    }

    /** A type counts as 0 inside itself. */
    private long once(List<Object> key, Supplier<Long> hash) {
      if (depth < MAX_DEPTH && known.putIfAbsent(key, 0L) == null) {
        depth++;
        known.put(key, hash.get());
        depth--;
      }
      return known.getOrDefault(key, 0L);
    }
  }

  /** Whether no application decides its JSON. */
  static boolean isBuiltIn(Class<?> type) {
    return type.isArray() || Annotations.isJdk(type) || JsonNode.class.isAssignableFrom(type);
  }

  private static Stream<JavaType> parts(JavaType container) {
    return Stream.of(container.getKeyType(), container.getContentType()).filter(Objects::nonNull);
  }

  private static List<RecordField> fields(JavaType type) {
    return type.isRecordType() ? RecordField.of(type) : List.of();
  }

  private static List<BeanPropertyDefinition> properties(JavaType type) {
    return type.isRecordType()
        ? List.of()
        : Annotations.describe(type).findProperties().stream()
            .sorted(Comparator.comparing(BeanPropertyDefinition::getName))
            .toList();
  }

  static Stream<JavaType> subtypes(Class<?> type) {
    JsonSubTypes listed = type.getAnnotation(JsonSubTypes.class);
    return Stream.<Class<?>>concat(
            type.isSealed() && !type.isEnum()
                ? Stream.of(type.getPermittedSubclasses())
                : Stream.empty(),
            listed == null
                ? Stream.empty()
                : Stream.of(listed.value()).map(JsonSubTypes.Type::value))
        .distinct()
        .map(Json::type);
  }

  private static String annotations(Class<?> type) {
    return Annotations.elements(type)
        .flatMap(
            element ->
                Annotations.on(element)
                    .map(
                        annotation ->
                            (element instanceof Member member && !(element instanceof Constructor)
                                    ? member.getName()
                                    : "")
                                + text(annotation)))
        .sorted()
        .distinct()
        .collect(joining(" "));
  }

  /** Defaults are left out, since another release of Jackson has other attributes. */
  private static String text(Object value) {
    return switch (value) {
      case Class<?> type -> type.getSimpleName();
      case Enum<?> constant -> constant.name();
      case Object[] items -> Stream.of(items).map(TypeHash::text).collect(joining(",", "[", "]"));
      case Annotation annotation ->
          Stream.of(annotation.annotationType().getDeclaredMethods())
              .filter(name -> !Objects.deepEquals(get(annotation, name), name.getDefaultValue()))
              .map(name -> name.getName() + "=" + text(get(annotation, name)))
              .sorted()
              .collect(joining(",", "@" + annotation.annotationType().getSimpleName() + "(", ")"));
      default -> value.getClass().isArray() ? "" : value.toString();
    };
  }

  private static Object get(Annotation annotation, Method attribute) {
    try {
      attribute.setAccessible(true);
      return attribute.invoke(annotation);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Can't read " + annotation, e);
    }
  }

  private static long named(String name, long hash) {
    return hash == 0 ? 0 : hash(name + " " + hash);
  }

  private static long hash(String text) {
    return Bytes.getLong(Sha256.newDigest().digest(text.getBytes(UTF_8)), 0);
  }
}
