package dev.skald.model.catalog;

import static java.util.Objects.requireNonNull;

import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.value.ValueCodec.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/**
 * Takes the results that are kept for clients through the migrations that have come since. A
 * result's type hash tells how many it has had.
 */
public final class KeptResults {
  /** How many more migrations a newer build is supposed to know of, at most. */
  private static final int MOST_AHEAD = 16;

  /** The hash of a type that has neither migrations nor customized classes. */
  private static final long PLAIN = 0;

  private final AnswerTypes types;
  private final Map<Class<?>, Codec<Object>> migrated = new HashMap<>();
  private final Map<String, Optional<Class<?>>> classes = new ConcurrentHashMap<>();

  KeptResults(Codecs codecs, AnswerTypes types) {
    this.types = types;
    codecs
        .migrated()
        .forEach(type -> migrated.put(type, codecs.codecIfStorable(Json.type(type), Role.MESSAGE)));
  }

  /**
   * What to keep with a result that has no declared type: the names of the application's classes in
   * it.
   */
  public static List<String> namesIn(Object value) {
    return AnswerTypes.classesOf(value).stream()
        .filter(type -> type.getClassLoader() != null)
        .map(Class::getName)
        .sorted()
        .toList();
  }

  /**
   * The classes of a saga's result, if it was written before a migration of theirs. Otherwise none.
   *
   * @param declared what its plan says that it returns
   * @param names as {@link #namesIn} gave them
   */
  public List<Class<?>> outdatedClasses(Class<?> declared, List<String> names, long hash) {
    if (migrated.isEmpty()) {
      return List.of();
    }
    List<Class<?>> found =
        declared != Object.class
            ? List.of(declared)
            : names.stream()
                .flatMap(name -> classes.computeIfAbsent(name, this::load).stream())
                .toList();
    return hash != types.hashOfAll(found)
            && found.stream().anyMatch(type -> isOutdated(Json.type(type), hash))
        ? found
        : List.of();
  }

  private Optional<Class<?>> load(String name) {
    try {
      return Optional.of(
          Class.forName(name, false, migrated.keySet().iterator().next().getClassLoader()));
    } catch (ClassNotFoundException gone) {
      return Optional.empty();
    }
  }

  /**
   * Whether that hash shows that a result has missed a migration of the type. The hash of a
   * customized class also changes with its fields, so there it must be one that an earlier version
   * is known to have had.
   */
  public boolean isOutdated(JavaType type, long hash) {
    if (migrated.isEmpty()
        || hash == types.hashOf(type)
        || types.hashOf(type) == AnswerTypes.UNMIGRATED.hashOf(type)) {
      return false;
    }
    Codec<Object> codec = migrated.get(itemOf(type).getRawClass());
    long unmigrated = AnswerTypes.UNMIGRATED.hashOf(type);
    if (unmigrated != PLAIN) {
      return hash == PLAIN
          || hash == unmigrated
          || (codec != null && earlierVersion(codec, hash).isPresent());
    }
    return codec == null
        || IntStream.rangeClosed(1, MOST_AHEAD)
            .noneMatch(ahead -> hash == types.hashAt(codec.type(), codec.version() + ahead));
  }

  /**
   * Migrates a handler's result, of which only the clients' JSON is kept. Throws an {@link
   * UnreadableException} if that does not tell its value.
   */
  public byte[] ofCall(JavaType type, byte[] json, long hash) {
    Codec<Object> codec = migrated.get(itemOf(type).getRawClass());
    if (codec == null) {
      throw new UnreadableException("a migrated record lies inside it");
    }
    int version =
        earlierVersion(codec, hash)
            .orElseThrow(
                () -> new UnreadableException("no migration's old type is declared as it was"));
    return Json.writeAnswer(migrate(type, requireNonNull(AnswerJson.tree(json)), codec, version));
  }

  /** The same for a saga's stored result, which has those {@link #outdatedClasses}. */
  public byte[] ofSaga(List<Class<?>> outdated, byte[] stored, long hash) {
    if (outdated.size() > 1) {
      throw new UnreadableException("its items are of several classes");
    }
    Class<?> type = outdated.getFirst();
    byte[] json = Stored.json(stored);
    Codec<Object> codec = migrated.get(type);
    if (codec != null && Stored.isVersioned(stored) && stored[Stored.HEADER] == '{') {
      return Json.writeAnswer(codec.fromStore(stored));
    }
    return ofCall(Json.type(json[0] == '[' ? type.arrayType() : type), json, hash);
  }

  private OptionalInt earlierVersion(Codec<Object> codec, long hash) {
    return IntStream.range(0, codec.version())
        .filter(old -> hash == types.hashAt(codec.earlier(old).type(), old))
        .findFirst();
  }

  private static JavaType itemOf(JavaType type) {
    return type.getContentType() == null ? type : itemOf(type.getContentType());
  }

  private static @Nullable Object migrate(
      JavaType type, JsonNode json, Codec<Object> codec, int version) {
    JavaType item = type.getContentType();
    if (json.isNull()) {
      return null;
    } else if (item == null) {
      return codec.stored().migrateFrom(version, readWhole(json, codec.earlier(version).type()));
    } else if (type.isReferenceType()) {
      return migrate(item, json, codec, version);
    } else if (type.isMapLikeType() && json.isObject()) {
      Map<String, @Nullable Object> map = new LinkedHashMap<>();
      json.properties()
          .forEach(
              entry -> map.put(entry.getKey(), migrate(item, entry.getValue(), codec, version)));
      return map;
    } else if (!type.isMapLikeType() && json.isArray()) {
      List<@Nullable Object> items = new ArrayList<>();
      json.forEach(each -> items.add(migrate(item, each, codec, version)));
      return items;
    }
    throw new UnreadableException("it is of another type");
  }

  /** A migration never drops a field unseen. */
  private static Object readWhole(JsonNode json, JavaType old) {
    Object value;
    try {
      value = AnswerJson.value(json, old);
    } catch (IllegalStateException another) {
      throw new UnreadableException("its migration's old type does not read it");
    }
    if (!hasFieldsOf(json, requireNonNull(AnswerJson.tree(Json.writeAnswer(value))))) {
      throw new UnreadableException("its migration's old type lacks one of its fields");
    }
    return value;
  }

  private static boolean hasFieldsOf(JsonNode given, JsonNode read) {
    return given.isArray()
        ? IntStream.range(0, given.size()).allMatch(i -> hasFieldsOf(given.get(i), read.path(i)))
        : given.properties().stream()
            .allMatch(
                field ->
                    read.has(field.getKey())
                        && hasFieldsOf(field.getValue(), read.get(field.getKey())));
  }
}
