package dev.skald.model.catalog;

import static java.util.Objects.requireNonNull;

import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.json.Masks;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.value.ValueCodec.Role;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/**
 * Takes the results that are kept for clients through the migrations that have come since. A
 * result's type hash tells how many it has had. One from before format 4 has no hash, though it
 * reads as 0.
 */
public final class KeptResults {
  /** How many more migrations a newer build is supposed to know of, at most. */
  private static final int MOST_AHEAD = 16;

  /** The hash of a type that has neither migrations nor customized classes. */
  private static final long PLAIN = 0;

  /** Begins the name of a class that was a migration's old type even when it was a result. */
  private static final String STILL_USED = "=";

  /** Begins a name that is no class's, but the {@link #migrationsHash} of the result's build. */
  private static final String MIGRATIONS = "#";

  private final OpenTypes open = new OpenTypes();
  private final AnswerTypes types;
  private final MigrationCounts counts;
  private final Set<Class<?>> oldTypes = new HashSet<>();
  private final Map<Class<?>, Codec<Object>> migrated = new HashMap<>();
  private final Map<String, Optional<Class<?>>> classes = new ConcurrentHashMap<>();

  KeptResults(Codecs codecs, AnswerTypes types) {
    this.types = types;
    codecs
        .migrated()
        .forEach(type -> migrated.put(type, codecs.codecIfStorable(Json.type(type), Role.MESSAGE)));
    for (Codec<Object> codec : migrated.values()) {
      for (int version = 0; version < codec.version(); version++) {
        oldTypes.add(codec.earlier(version).type().getRawClass());
      }
    }
    oldTypes.removeAll(migrated.keySet());
    counts = new MigrationCounts(migrated.values());
  }

  /** Equal for builds that have as many migrations of each record, and 0 with none. */
  public long migrationsHash() {
    return counts.hash();
  }

  /**
   * What to keep with a result that has no declared type: the names of the application's classes in
   * it. A container always has one, so that it is not taken for a record of format 4.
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
    if (!migrated.isEmpty() && all.stream().map(Json::type).anyMatch(open::contains)) {
      return Stream.concat(names.stream(), Stream.of(MIGRATIONS + counts.hash())).toList();
    }
    return names.isEmpty() && container ? List.of(Object.class.getName()) : names;
  }

  /**
   * Whether nothing tells which class a saga's result has in this build. It was stored with no
   * names, or with that of a class which has since gone, or become a migration's old type.
   */
  public boolean lacksClass(Class<?> declared, List<String> names, byte[] stored) {
    if (migrated.isEmpty() || declared != Object.class) {
      return false;
    } else if (names.isEmpty()) {
      return Stored.isVersioned(stored)
          && Bytes.indexOfEither(stored, Stored.HEADER, stored.length, '{', '{') < stored.length;
    }
    return names.stream()
        .filter(name -> !name.startsWith(MIGRATIONS))
        .anyMatch(
            name ->
                classes
                    .computeIfAbsent(name, this::load)
                    .map(type -> oldTypes.contains(type) && !name.startsWith(STILL_USED))
                    .orElse(true));
  }

  /**
   * Whether such a result may have missed a migration. An unrelated record can look the same, so
   * this is a reason to refuse it, and never to convert it.
   */
  public boolean fitsOldType(byte[] stored, long hash) {
    // A plain hash counts no migration, and the present one counts them all.
    return fitsOldType(
        stored,
        codec -> 0,
        codec -> hash == PLAIN ? 1 : hash == types.hashOf(codec.type()) ? 0 : codec.version());
  }

  private boolean fitsOldType(
      byte[] stored, ToIntFunction<Codec<Object>> first, ToIntFunction<Codec<Object>> versions) {
    // An old type need not have the annotations that shaped what clients were shown.
    ArrayNode forms = Json.mapper().createArrayNode().add(AnswerJson.tree(Stored.json(stored)));
    if (Stored.isVersioned(stored)) {
      forms.add(AnswerJson.tree(Stored.storedJson(stored)));
    }
    for (Codec<Object> codec : migrated.values()) {
      int count = Math.min(versions.applyAsInt(codec), codec.version());
      for (int version = first.applyAsInt(codec); version < count; version++) {
        JavaType old = codec.earlier(version).type();
        // A tree would read anything.
        if (old.isRecordType() && Resemblance.holds(forms, old, codec.type())) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * The classes of a saga's result, if they {@linkplain #hasOtherHash have another hash}. Otherwise
   * none.
   *
   * @param declared what its plan says that it returns
   * @param names as {@link #namesIn} gave them
   */
  public List<Class<?>> changedClasses(Class<?> declared, List<String> names, long hash) {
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
            && found.stream().anyMatch(type -> hasOtherHash(Json.type(type), hash))
        ? found
        : List.of();
  }

  /** Whether a migration may concern a result of that type, and not show in its hash. */
  public boolean isOpen(JavaType type) {
    return !migrated.isEmpty() && open.contains(type);
  }

  /** The same for a saga's result with those names, unless its build had this one's migrations. */
  public boolean isOpen(List<String> names) {
    return !migrated.isEmpty()
        && names.stream()
            .flatMap(name -> classes.computeIfAbsent(name, this::load).stream())
            .anyMatch(type -> type != Object.class && isOpen(Json.type(type)))
        && buildOf(names) != counts.hash();
  }

  /** The {@link #migrationsHash} that is among those names, or else 0. */
  public static long buildOf(List<String> names) {
    return names.stream()
        .filter(name -> name.startsWith(MIGRATIONS))
        .mapToLong(name -> Long.parseLong(name.substring(MIGRATIONS.length())))
        .sum();
  }

  /** Whether the type names a record that may have gained a migration since that build. */
  public boolean hasGainedMigration(JavaType type, long build) {
    return migrated.values().stream()
        .anyMatch(part -> counts.in(build, part) < part.version() && holds(type, part));
  }

  private boolean holds(JavaType type, Codec<Object> part) {
    return types.hashAt(type, part.type().getRawClass(), 0) != types.hashOf(type);
  }

  /** Whether a result with that hash would go through a migration that its own build had. */
  public boolean predatesItsBuild(JavaType type, long hash, long build) {
    Codec<Object> codec = migrated.get(itemOf(type).getRawClass());
    return codec != null
        && earlierVersion(codec, hash).stream().anyMatch(old -> old < counts.in(build, codec));
  }

  /** Whether any part of a result could be the old record of a migration that its build lacked. */
  public boolean fitsLaterOldType(byte[] result, long build) {
    return fitsOldType(result, codec -> counts.in(build, codec), Codec::version);
  }

  private Optional<Class<?>> load(String name) {
    try {
      return Optional.of(
          Class.forName(
              name.replace(STILL_USED, ""),
              false,
              migrated.keySet().iterator().next().getClassLoader()));
    } catch (ClassNotFoundException gone) {
      return Optional.empty();
    }
  }

  /** Whether the type has migrations, and a result with that hash is from another form of it. */
  public boolean hasOtherHash(JavaType type, long hash) {
    return !migrated.isEmpty()
        && hash != types.hashOf(type)
        && types.hashOf(type) != AnswerTypes.UNMIGRATED.hashOf(type);
  }

  /**
   * Whether a result has missed a migration, or may have. The hash of a customized class also
   * changes with its fields, so one that no version is known to have had leaves a doubt if an old
   * type reads the result. This runs the application's code.
   */
  public boolean mayBeOutdated(JavaType type, byte[] json, long hash) {
    if (hash == PLAIN && json.length > 0 && "{[n".indexOf(json[0]) < 0) {
      return false; // A number, a string or a boolean is no plain record.
    }
    return isOutdated(type, hash)
        || (hasOtherHash(type, hash)
            && AnswerTypes.UNMIGRATED.hashOf(type) != PLAIN
            && migrated.values().stream().anyMatch(part -> mayPrecede(part, type, json, hash)));
  }

  /** Whether that hash alone shows that a result has missed a migration of the type. */
  boolean isOutdated(JavaType type, long hash) {
    if (!hasOtherHash(type, hash)) {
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

  /** Whether a result of that type may be from before the last migration of {@code part}. */
  private boolean mayPrecede(Codec<Object> part, JavaType type, byte[] json, long hash) {
    Class<?> raw = part.type().getRawClass();
    if (!holds(type, part)) {
      return false;
    }
    JsonNode tree = requireNonNull(AnswerJson.tree(json));
    return IntStream.range(0, part.version())
        .anyMatch(
            old ->
                hash == types.hashAt(type, raw, old)
                    || Resemblance.holds(tree, part.earlier(old).type(), part.type()));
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
    return migrateFrom(requireEarlierVersion(codec, hash), codec, type, json);
  }

  private static byte[] migrateFrom(int version, Codec<Object> codec, JavaType type, byte[] json) {
    if (Masks.mayBeIn(codec.earlier(version).stored().model())) {
      throw new UnreadableException("answers may mask or round a part of it");
    }
    return Json.writeAnswer(migrate(type, requireNonNull(AnswerJson.tree(json)), codec, version));
  }

  /** The same for a saga's stored result, which has those {@link #changedClasses}. */
  public byte[] ofSaga(List<Class<?>> outdated, byte[] stored, long hash) {
    if (outdated.size() > 1) {
      throw new UnreadableException("its items are of several classes");
    }
    Class<?> type = outdated.getFirst();
    byte[] json = Stored.json(stored);
    Codec<Object> codec = migrated.get(type);
    if (codec != null && Stored.isVersioned(stored) && stored[Stored.HEADER] == '{') {
      return Json.writeAnswer(codec.fromStore(withVersion(stored, codec, hash)));
    }
    return ofCall(Json.type(json[0] == '[' ? type.arrayType() : type), json, hash);
  }

  /**
   * Migrates a saga's result from before format 4, or gives nothing if it needs no migration. Only
   * a count above 0 tells its version, since 0.4.0 dropped the count from the rows that it rewrote.
   */
  public Optional<byte[]> ofHashlessSaga(Class<?> declared, byte[] stored) {
    Codec<Object> codec = migrated.get(declared);
    byte[] json = Stored.json(stored);
    int count = Stored.version(stored, 0);
    if (codec == null || count == 0) {
      requirePresentForm(Json.type(declared), json);
      return Optional.empty();
    }
    return count < codec.version()
        ? Optional.of(migrateFrom(count, codec, codec.type(), json))
        : Optional.empty();
  }

  /**
   * Throws an {@link UnreadableException} if a result with no hash may hold a migrated record. Its
   * fields can't show whether it has missed a migration.
   */
  public void requirePresentForm(JavaType type, byte[] json) {
    JsonNode tree = requireNonNull(AnswerJson.tree(json));
    boolean empty = tree.isNull() || (type.isContainerType() && tree.isEmpty());
    if (!empty && migrated.values().stream().anyMatch(part -> holds(type, part))) {
      throw new UnreadableException("the release that stored it did not keep its version");
    }
  }

  /** A record in an {@code Optional} is stored with a 0, however many migrations it has had. */
  private byte[] withVersion(byte[] stored, Codec<Object> codec, long hash) {
    return Stored.version(stored, 0) > 0
            || hash == PLAIN
            || hash == AnswerTypes.UNMIGRATED.hashOf(codec.type())
        ? stored
        : Stored.withVersion(stored, requireEarlierVersion(codec, hash));
  }

  private int requireEarlierVersion(Codec<Object> codec, long hash) {
    return earlierVersion(codec, hash)
        .orElseThrow(
            () -> new UnreadableException("no migration's old type is declared as it was"));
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
      value = AnswerJson.wholeValue(json, old);
    } catch (IllegalStateException another) {
      throw new UnreadableException("its migration's old type does not read it");
    }
    if (!Resemblance.hasFieldsOf(json, Resemblance.shown(value))) {
      throw new UnreadableException("its migration's old type lacks one of its fields");
    }
    return value;
  }
}
