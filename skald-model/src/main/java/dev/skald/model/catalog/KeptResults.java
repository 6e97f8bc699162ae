package dev.skald.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.value.ValueCodec.Role;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;

/**
 * Tells whether a result that is kept for clients is still in this build's form. It compares hashes
 * of declarations, and never judges JSON by its fields. A result from before format 4 has the type
 * hash 0, which no type with a migration has.
 */
public final class KeptResults {
  /** Begins the name of a class that was a migration's old type even when it was a result. */
  private static final String STILL_USED = "=";

  /** Begins a name that is no class's, but the {@link #migrationsHash} of the result's build. */
  private static final String MIGRATIONS = "#";

  private final OpenTypes open = new OpenTypes();
  private final Codecs codecs;
  private final AnswerTypes types;
  private final List<Class<?>> migrated;
  private final Set<Class<?>> oldTypes = new HashSet<>();
  private final long migrationsHash;
  private final Map<Class<?>, Codec<Object>> readers = new ConcurrentHashMap<>();
  private final Map<String, Optional<Class<?>>> classes = new ConcurrentHashMap<>();

  KeptResults(Codecs codecs, AnswerTypes types) {
    this.codecs = codecs;
    this.types = types;
    migrated = codecs.migrated();
    long hash = 0;
    for (Class<?> type : migrated) {
      Codec<Object> codec = readerOf(type);
      oldTypes.addAll(oldTypesOf(codec));
      byte[] text = (codec.type().toCanonical() + " " + codecs.versionOf(type)).getBytes(UTF_8);
      hash += Bytes.hash(text, 0, text.length);
    }
    oldTypes.removeAll(migrated);
    migrationsHash = hash;
  }

  /**
   * Equal for builds that have as many migrations of each record, and 0 with none. It is stored.
   */
  public long migrationsHash() {
    return migrationsHash;
  }

  /**
   * Whether no migration of that type has come since a result was kept.
   *
   * @param hash the result's type hash
   * @param build the {@link #migrationsHash} of its build, or 0 if that was not kept
   */
  public boolean isCurrent(JavaType type, long hash, long build) {
    return migrated.isEmpty()
        || build == migrationsHash
        || (!open.contains(type) && (hash == types.hashOf(type) || !holdsMigrated(type)));
  }

  /**
   * The same for a saga's result. One whose declared class is open, as {@code Object} is, goes by
   * the classes that it had.
   *
   * @param names as {@link #namesIn} gave them. Formats before 5 kept none.
   */
  public boolean isCurrent(Class<?> declared, List<String> names, long hash, byte[] stored) {
    if (migrated.isEmpty() || names.contains(buildName())) {
      return true;
    } else if (!open.contains(Json.type(declared))) {
      return isCurrent(Json.type(declared), hash, 0);
    } else if (names.isEmpty()) {
      return Stored.isSingleValue(stored);
    }
    List<Class<?>> had = new ArrayList<>();
    for (String name : classNames(names)) {
      Class<?> type = load(name).orElse(null);
      if (type == null
          || (oldTypes.contains(type) && !name.startsWith(STILL_USED))
          || (type != Object.class && open.contains(Json.type(type)))) {
        return false;
      }
      had.add(type);
    }
    return hash == types.hashOfAll(had)
        || had.stream().map(Json::type).noneMatch(this::holdsMigrated);
  }

  /**
   * Reads a saga's stored result through the migrations that it has missed, as any stored value is
   * read. This runs the application's code.
   *
   * @throws UnreadableException if its class or its version is not known
   */
  public Object read(Class<?> declared, List<String> names, long hash, byte[] stored) {
    if (!Stored.isVersioned(stored)) {
      throw new UnreadableException("only the JSON that clients saw was kept");
    }
    List<Class<?>> had = classNames(names).stream().flatMap(name -> load(name).stream()).toList();
    boolean isKnown = !open.contains(Json.type(declared));
    if (!isKnown && (had.size() != 1 || !migrated.containsAll(had))) {
      throw new UnreadableException("its plan's returning does not declare the class of each part");
    }
    Codec<Object> codec = readerOf(isKnown ? declared : had.getFirst());
    List<Class<?>> own = new ArrayList<>(oldTypesOf(codec));
    own.add(codec.type().getRawClass());
    if (!own.containsAll(had)) {
      throw new UnreadableException("it is of another class than its plan declares");
    }
    // An Optional is stored with the version 0, however many migrations its record has had.
    if (codec.version() > 0
        && Stored.version(stored, 0) == 0
        && hash != 0
        && own.stream().noneMatch(type -> hash == AnswerTypes.UNMIGRATED.hashOf(type))) {
      throw new UnreadableException("no migration's old type is declared as its class was");
    }
    return codec.knownPartOf(stored);
  }

  /**
   * What to keep with a saga's result: the names of the application's classes in it, and its
   * build's migrations. A container always has a name, so that it is not taken for one of format 4.
   */
  public List<String> namesIn(Object value) {
    Set<Class<?>> all = AnswerTypes.classesOf(value);
    boolean container = !all.contains(value.getClass());
    if (all.removeIf(
        type -> type.getClassLoader() == null && Map.Entry.class.isAssignableFrom(type))) {
      all.add(Map.Entry.class); // It has room for any record.
    }
    List<String> names =
        all.stream()
            .filter(type -> type.getClassLoader() != null || type == Map.Entry.class)
            .map(type -> oldTypes.contains(type) ? STILL_USED + type.getName() : type.getName())
            .sorted()
            .toList();
    if (names.isEmpty()) {
      return container ? List.of(Object.class.getName()) : names;
    }
    return migrated.isEmpty()
        ? names
        : Stream.concat(names.stream(), Stream.of(buildName())).toList();
  }

  private Codec<Object> readerOf(Class<?> type) {
    return readers.computeIfAbsent(
        type, unused -> codecs.codecIfStorable(Json.type(type), Role.MESSAGE));
  }

  private String buildName() {
    return MIGRATIONS + migrationsHash;
  }

  private boolean holdsMigrated(JavaType type) {
    return types.hashOf(type) != AnswerTypes.UNMIGRATED.hashOf(type);
  }

  private static List<Class<?>> oldTypesOf(Codec<Object> codec) {
    return IntStream.range(0, codec.version())
        .<Class<?>>mapToObj(version -> codec.earlier(version).type().getRawClass())
        .toList();
  }

  private static List<String> classNames(List<String> names) {
    return names.stream().filter(name -> !name.startsWith(MIGRATIONS)).toList();
  }

  /** Empty if the class has been renamed or removed. */
  private Optional<Class<?>> load(String name) {
    return classes.computeIfAbsent(
        name,
        unused -> {
          try {
            ClassLoader application = migrated.getFirst().getClassLoader();
            return Optional.of(Class.forName(name.replace(STILL_USED, ""), false, application));
          } catch (ClassNotFoundException gone) {
            return Optional.empty();
          }
        });
  }
}
