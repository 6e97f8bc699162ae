package dev.skald.model.json;

import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/**
 * One build's types of results and states. A node sends the {@link TypeHash} of each value that it
 * answers with, and the Java client reads the value only if its own type has that hash. What the
 * hash leaves out, {@link AbsentFields} checks by name.
 */
public final class AnswerTypes {
  /** For whoever knows of no migrations. */
  public static final AnswerTypes UNMIGRATED = new AnswerTypes(type -> 0);

  private final ToIntFunction<Class<?>> migrations;
  private final Map<Type, TypeHash> hashes = new ConcurrentHashMap<>();

  /** {@code migrations} says how many each record has. */
  public AnswerTypes(ToIntFunction<Class<?>> migrations) {
    this.migrations = migrations;
  }

  /** The hash of a declared type. */
  public long hashOf(Type type) {
    return find(type).value();
  }

  /** The hash of a saga's result, which has no declared type: that of its class, or its items'. */
  public long hashOfValue(@Nullable Object value) {
    return hashOfAll(classesOf(value));
  }

  /** The class of a value, or those of its items. */
  public static Set<Class<?>> classesOf(@Nullable Object value) {
    Set<Class<?>> classes = new HashSet<>();
    addClasses(value, classes);
    return classes;
  }

  /** The hash of a value that has those {@link #classesOf classes}. */
  public long hashOfAll(Collection<Class<?>> classes) {
    return classes.stream().mapToLong(this::hashOf).distinct().sum();
  }

  /** The members of a sealed or listed interface, all of which its hash covers. */
  public static List<JavaType> subtypes(Class<?> type) {
    return TypeHash.subtypes(type).toList();
  }

  /** A hash as answers have it. They leave out 0, which gives no text. */
  public static String text(long hash) {
    return hash == 0 ? "" : HexFormat.of().toHexDigits(hash);
  }

  /**
   * Reads a value that a node has written by its declared type.
   *
   * @throws IllegalStateException if it might be misread
   */
  @SuppressWarnings("TypeParameterUnusedInFormals") // The caller's signature ties T to the type.
  public <T> T read(JsonNode json, String hash, Type type) {
    TypeHash own = find(type);
    if (!json.isNull()) {
      require(own.value(), hash, type);
    }
    return AnswerJson.value(json, type, own.covered());
  }

  /** As {@link #read}, for a value that a node has written by its class. */
  public <T> T readValue(JsonNode json, String hash, Class<T> type) {
    T value = AnswerJson.value(json, type, find(type).covered());
    Class<?> item = type;
    while (item.isArray()) {
      item = item.getComponentType();
    }
    if (!TypeHash.isBuiltIn(item)) { // A map or a tree holds the JSON as it is.
      require(hashOfValue(value), hash, type);
    }
    return value;
  }

  Set<Class<?>> covered(Type type) {
    return find(type).covered();
  }

  private static void require(long own, String given, Type type) {
    if (!text(own).equals(given)) {
      throw AnswerJson.unreadable(
          "The build that wrote it has other migrations of %s, or declares a customized class in it otherwise"
              .formatted(type instanceof JavaType full ? full.toCanonical() : type.getTypeName()),
          null);
    }
  }

  private TypeHash find(Type type) {
    TypeHash known = hashes.get(type);
    return known != null
        ? known
        : hashes.computeIfAbsent(type, made -> TypeHash.of(Json.type(made), migrations));
  }

  private static void addClasses(@Nullable Object value, Set<Class<?>> classes) {
    switch (value) {
      case null -> {}
      case Enum<?> constant -> classes.add(constant.getDeclaringClass());
      case Optional<?> optional -> addClasses(optional.orElse(null), classes);
      case Object[] items -> addClasses(Arrays.asList(items), classes);
      case Collection<?> items -> items.forEach(item -> addClasses(item, classes));
      case Map<?, ?> map -> addClasses(map.values(), classes);
      default -> classes.add(value.getClass());
    }
  }
}
