package dev.skald.model.deploy;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.value.FirstValues;
import dev.skald.model.value.ValueCodec;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The forms of data that a build reads and writes, or that any of a cluster's builds has written.
 *
 * @param shapes by id
 * @param values by names that outlast their classes, such as {@code the state of wallet}
 * @param migrated the records, other than states, that have migrations, by their names in Java
 */
public record Schema(
    SortedMap<String, Shape> shapes,
    SortedMap<String, Value> values,
    SortedMap<String, Migrated> migrated) {
  private static final String RESULT = "the result of ";
  private static final String MESSAGE = "the message of ";
  private static final String FIELDS = "the fields of ";

  /** As long as {@link #RESULT}, since {@link #commandsUnreadableBy} cuts off either. */
  private static final String DUTIES = "the duties of ";

  /**
   * Marks a collection or a state that a forced build has replaced, until some build has it again.
   */
  private static final String GIVEN_UP = "the loss of ";

  /** The most paths that one sentence names. */
  private static final int MAX_PATHS = 10;

  /** What a stored value is for. The names are stored. */
  public enum Use {
    STATE,
    /** A collection's value. */
    ENTRY,
    /** Anything else that is stored, which is only ever read. */
    MESSAGE,
    /**
     * It matters only while stored work needs its handler or action. A command's result is such,
     * since most commands only answer clients, and so are anyone's duties.
     */
    COMMAND_RESULT
  }

  /**
   * One kind of stored value.
   *
   * @param versions the ids of its shapes after each number of migrations. A build has one for
   *     each, and a cluster's schema has all that were written.
   * @param initial for each version in a build, the paths at which its initial state has a record,
   *     and the notes of its {@link Defaults}
   */
  public record Value(Use use, List<SortedSet<String>> versions, List<SortedSet<String>> initial) {}

  /** {@code storedNames} are those that stay the same when its class is renamed. */
  public record Migrated(int migrations, SortedSet<String> storedNames) {
    private Migrated union(Migrated other) {
      SortedSet<String> names = new TreeSet<>(storedNames);
      names.addAll(other.storedNames);
      return new Migrated(Math.max(migrations, other.migrations), names);
    }
  }

  /** The manifest of a release up to 0.3.0 has none of these. */
  public Schema {
    shapes = requireNonNullElseGet(shapes, TreeMap::new);
    values = requireNonNullElseGet(values, TreeMap::new);
    migrated = requireNonNullElseGet(migrated, TreeMap::new);
  }

  public static Schema empty() {
    return new Schema(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
  }

  public static String stateOf(String objectType) {
    return "the state of " + objectType;
  }

  public static String valuesOf(String objectType, String collection) {
    return "the values of collection " + objectType + "." + collection;
  }

  /** The object types that have a state here, as placed before there were prefixes. */
  public Placements byWholeKey() {
    SortedMap<String, Boolean> byPrefix = new TreeMap<>();
    values.forEach(
        (what, value) -> {
          if (value.use == Use.STATE) {
            byPrefix.put(what.substring(stateOf("").length()), false);
          }
        });
    return new Placements(byPrefix);
  }

  public static String inputOf(String plan) {
    return "the input of " + plan;
  }

  public static String messageOf(String handler) {
    return MESSAGE + handler;
  }

  public static String fieldsOf(String action) {
    return FIELDS + action;
  }

  /** {@code part} is a handler or an action. */
  public static String resultOf(String part) {
    return RESULT + part;
  }

  /** Adds a value of this build's, with the old type of each of its migrations. */
  public void add(String what, Use use, Codec<?> codec) {
    List<SortedSet<String>> versions = new ArrayList<>();
    List<SortedSet<String>> initial = new ArrayList<>();
    for (int version = 0; version <= codec.version(); version++) {
      Codec<?> then = codec.earlier(version);
      versions.add(new TreeSet<>(Set.of(ShapeGraph.add(then.model(), shapes))));
      initial.add(new TreeSet<>());
      if (then.model() != null) {
        initial.getLast().addAll(Defaults.notesOf(then.stored()));
      }
      if (use == Use.STATE) {
        ShapeGraph.addRecordPaths(
            then.stored().model(), then.stored().initial(), "", initial.getLast());
      }
    }
    values.put(what, new Value(use, versions, initial));
  }

  /** Adds a type's state, whose defaults are those {@code first} values that a shard has kept. */
  public void addAsRead(String objectType, Codec<?> codec, FirstValues first) {
    add(stateOf(objectType), Use.STATE, codec);
    List<SortedSet<String>> initial = requireNonNull(values.get(stateOf(objectType))).initial;
    for (int version = 0; version < initial.size(); version++) {
      ValueCodec then = codec.earlier(version).stored();
      if (then.initial() != null) {
        initial.get(version).removeIf(Defaults::isNote);
        initial.get(version).addAll(Defaults.notesOf(then.model(), first.initial(version)));
      }
    }
  }

  /**
   * Says what stored work may ask of a handler or an action. They are compared as an enum's
   * constants are, so a build may add to them, but drops one only once no work needs the part.
   */
  public void addDuties(String part, Set<Duty> duties) {
    addDuties(DUTIES + part, Use.COMMAND_RESULT, duties);
  }

  /**
   * An input or a signal that has had no body can never gain one, since sagas may hold it without.
   */
  public void addBody(String what, boolean hasBody) {
    addDuties("the body of " + what, Use.MESSAGE, hasBody ? Set.of() : Set.of(Duty.NO_BODY));
  }

  private void addDuties(String what, Use use, Set<Duty> duties) {
    String id = ShapeGraph.addConstants(duties.stream().map(Duty::name).toList(), shapes);
    values.put(what, new Value(use, List.of(new TreeSet<>(Set.of(id))), List.of(new TreeSet<>())));
  }

  /**
   * Reads the schema of all that a cluster has written. Format 4 recorded no duties, but has a
   * message with no result beside it for each handler and action that had none.
   */
  public static Schema readAllWritten(byte[] json) {
    Schema all = Json.read(json, Schema.class);
    for (String what : List.copyOf(all.values.keySet())) {
      if (what.startsWith(MESSAGE) || what.startsWith(FIELDS)) {
        String part = what.substring((what.startsWith(MESSAGE) ? MESSAGE : FIELDS).length());
        if (all.written(resultOf(part)).isEmpty() && all.written(DUTIES + part).isEmpty()) {
          all.addDuties(part, Set.of(Duty.NO_RESULT));
        }
      }
    }
    return all;
  }

  public void addRecord(String javaName, String storedName, int migrations) {
    migrated.merge(
        javaName, new Migrated(migrations, new TreeSet<>(Set.of(storedName))), Migrated::union);
  }

  /** Notes that a value has been written in that shape, after that many migrations. */
  public void addWritten(String what, Use use, int version, Set<String> ids) {
    List<SortedSet<String>> versions = new ArrayList<>();
    if (values.containsKey(what)) {
      values.get(what).versions.forEach(earlier -> versions.add(new TreeSet<>(earlier)));
    }
    while (versions.size() <= version) {
      versions.add(new TreeSet<>());
    }
    versions.get(version).addAll(ids);
    values.put(what, new Value(use, versions, List.of()));
  }

  /** All that this cluster may have written, once it has also run {@code build}. */
  public Schema union(Schema build) {
    Schema all = new Schema(new TreeMap<>(shapes), new TreeMap<>(values), new TreeMap<>(migrated));
    all.shapes.putAll(build.shapes);
    // A migration's old type only reads, so only the last shape is written.
    build.values.forEach(
        (what, value) ->
            all.addWritten(what, value.use, value.versions.size() - 1, value.versions.getLast()));
    build.values.keySet().forEach(what -> all.values.remove(GIVEN_UP + what));
    build.migrated.forEach((name, record) -> all.migrated.merge(name, record, Migrated::union));
    return all;
  }

  /** This schema, once sagas hold no command's result that {@code build} can't read. */
  public Schema withResultsOf(Schema build) {
    Schema rest = union(empty());
    commandsUnreadableBy(build)
        .forEach(
            command -> {
              rest.values.remove(resultOf(command));
              rest.values.remove(DUTIES + command);
            });
    return rest.union(build);
  }

  /**
   * This schema, less the results and duties that none of the {@code running} builds can meet. Work
   * that needs those is stranded already, so they bar no later build.
   */
  public Schema metBy(List<Schema> running) {
    Schema rest = union(empty());
    values.forEach(
        (what, value) -> {
          if (value.use == Use.COMMAND_RESULT && !running.isEmpty()) {
            rest.values.remove(what);
            for (int version = 0; version < value.versions.size(); version++) {
              for (String id : value.versions.get(version)) {
                Schema one = new Schema(shapes, new TreeMap<>(), migrated);
                one.addWritten(what, value.use, version, Set.of(id));
                if (running.stream().anyMatch(build -> one.isReadBy(build, what))) {
                  rest.addWritten(what, value.use, version, Set.of(id));
                }
              }
            }
          }
        });
    return rest;
  }

  private boolean isReadBy(Schema build, String what) {
    Value next = build.values.get(what);
    return next == null
        || (!lacksMigrations(what, next) && obstacles(what, next, build, false).isEmpty());
  }

  /**
   * This schema with a forced build, whose added collections and types are known to be no renames.
   */
  public Schema withCollectionsReplacedBy(Schema build) {
    Schema all = union(build);
    Stream.concat(collectionsReplacedBy(build).stream(), statesReplacedBy(build).stream())
        .forEach(what -> all.addWritten(GIVEN_UP + what, Use.MESSAGE, 0, Set.of()));
    return all;
  }

  /**
   * This schema, without just those values for which {@code build} had to be forced. A state's own
   * fields that it lacks are remembered, since every turn keeps them.
   */
  public Schema overruledBy(Schema build) {
    Schema rest = union(empty());
    build.values.forEach(
        (what, next) -> {
          if (lacksMigrations(what, next) || !obstacles(what, next, build, false).isEmpty()) {
            rest.values.remove(what);
            if (next.use == Use.STATE && next.versions.size() == written(what).size()) {
              Shape own = requireNonNull(build.shapes.get(next.versions.getLast().first()));
              for (String id : written(what).getLast()) {
                rest.addKeeping(what, next, own, requireNonNull(shapes.get(id)));
              }
            }
          }
        });
    migrated.forEach(
        (name, record) -> {
          if (build.migrationsOf(name, record.storedNames) < record.migrations) {
            rest.migrated.remove(name);
          }
        });
    return rest.union(build);
  }

  /** Notes that a state is written in its {@code own} shape, with the rest of an earlier one. */
  private void addKeeping(String what, Value state, Shape own, Shape earlier) {
    SortedMap<String, String> fields = new TreeMap<>(earlier.parts());
    fields.putAll(own.parts());
    if (fields.size() > own.parts().size()) {
      Shape kept = new Shape(own.kind(), own.type(), fields, own.names());
      byte[] json = Json.write(kept);
      String id = HexFormat.of().toHexDigits(Bytes.hash(json, 0, json.length));
      shapes.put(id, kept);
      addWritten(what, state.use, state.versions.size() - 1, Set.of(id));
    }
  }

  /**
   * The commands whose results, in some form that they have had, {@code build} could not read, and
   * the handlers and actions of which it drops a duty.
   */
  public List<String> commandsUnreadableBy(Schema build) {
    List<String> commands = new ArrayList<>();
    build.values.forEach(
        (what, next) -> {
          if (next.use == Use.COMMAND_RESULT && !isReadBy(build, what)) {
            commands.add(what.substring(RESULT.length()));
          }
        });
    return commands.stream().distinct().toList();
  }

  /**
   * Why {@code build} could not read and change all that has been written in these forms, a
   * sentence each. Commands' results are left to {@link #commandsUnreadableBy}.
   */
  public List<String> unreadableBy(Schema build) {
    return unreadableBy(build, false);
  }

  /**
   * As {@link #unreadableBy(Schema)}, where this is the last build's schema. The earlier builds are
   * not known, so the next may be one of them.
   */
  public List<String> unreadableByNext(Schema build) {
    return empty().union(this).unreadableBy(build, true);
  }

  private List<String> unreadableBy(Schema build, boolean mayGoBack) {
    List<String> reasons = new ArrayList<>();
    migrated.forEach(
        (name, record) -> {
          if (build.migrationsOf(name, record.storedNames) < record.migrations) {
            reasons.add(lacksMigration(name, record.migrations));
          }
        });
    boolean namedRecords = !reasons.isEmpty();
    build.values.forEach(
        (what, next) -> {
          if (next.use == Use.COMMAND_RESULT) {
            return;
          } else if (!lacksMigrations(what, next)) {
            reasons.addAll(obstacles(what, next, build, mayGoBack));
          } else if (next.use == Use.STATE || !namedRecords) {
            reasons.addFirst(lacksMigration(what, written(what).size() - 1));
          }
        });
    for (String lacked : collectionsReplacedBy(build)) {
      reasons.add(
          "It lacks %s and adds another collection, which may be a rename. Keep the old one's Keyed."
              .formatted(lacked));
    }
    for (String lacked : statesReplacedBy(build)) {
      reasons.add(
          "It lacks %s and adds another object type, which may be a rename. Keep the old type under its name."
              .formatted(lacked));
    }
    return reasons;
  }

  /**
   * Why {@code build} would read what has been written in these forms otherwise than {@code
   * running} does, though it can read it. A field may also be given what it has in {@code asRead},
   * since a setting may have changed the running build's default, and not what the shards give.
   */
  List<String> defaultsChangedBy(Schema running, Schema asRead, Schema build) {
    List<String> reasons = new ArrayList<>();
    build.values.forEach(
        (what, next) -> {
          int versions =
              Math.min(
                  Math.min(next.versions.size(), written(what).size()),
                  running.written(what).size());
          for (int version = 0; version < versions; version++) {
            List<Defaults.Version> stored =
                written(what).get(version).stream()
                    .map(id -> new Defaults.Version(shapes, id, Set.of()))
                    .toList();
            Defaults.Version after = build.version(what, version);
            SortedSet<String> changed =
                Defaults.changed(running.version(what, version), after, stored);
            if (asRead.written(what).equals(running.written(what))) {
              changed.retainAll(Defaults.changed(asRead.version(what, version), after, stored));
            }
            add(
                reasons,
                "It changes what stored values get for an added field of %s at %s. Give that field its former value with @Added, or add a migration.",
                what,
                changed);
          }
        });
    return reasons;
  }

  /**
   * Why {@code build} would hide a state's field that {@code running} has, or shows in an {@code
   * Unknown}. Such a field is kept for the sake of a rollback, so no handler could erase it.
   */
  public List<String> fieldsHiddenBy(Schema running, Schema build) {
    List<String> reasons = new ArrayList<>();
    build.values.forEach(
        (what, next) -> {
          SortedSet<String> hidden = keptUnseen(what, build);
          hidden.removeAll(keptUnseen(what, running));
          if (!hidden.isEmpty()
              && running.values.containsKey(what)
              && !written(what).getLast().containsAll(next.versions.getLast())) {
            add(
                reasons,
                "It lacks a stored field of %s at %s, which would stay on the disks where no handler can erase it. Add a migration, or keep an Unknown.",
                what,
                hidden);
          }
        });
    return reasons;
  }

  /** The fields of states written in these forms that {@code build} keeps from its handlers. */
  public Set<String> fieldsKeptUnseenBy(Schema build) {
    Set<String> fields = new TreeSet<>();
    for (String what : build.values.keySet()) {
      keptUnseen(what, build).forEach(path -> fields.add(path + " in " + what));
    }
    return fields;
  }

  private SortedSet<String> keptUnseen(String what, Schema build) {
    SortedSet<String> paths = new TreeSet<>();
    Value value = build.values.get(what);
    if (value == null || value.use != Use.STATE || value.versions.size() != written(what).size()) {
      return paths;
    }
    Shape read = requireNonNull(build.shapes.get(value.versions.getLast().first()));
    if (read.kind() == Shape.Kind.RECORD) {
      for (String id : written(what).getLast()) {
        requireNonNull(shapes.get(id)).parts().keySet().stream()
            .filter(field -> !read.parts().containsKey(field))
            .forEach(field -> paths.add("/" + field));
      }
    }
    return paths;
  }

  /** The id of the shape in which a build writes the state of that object type. */
  public String shapeOfState(String objectType) {
    return written(stateOf(objectType)).getLast().first();
  }

  private Defaults.Version version(String what, int version) {
    Value value = requireNonNull(values.get(what));
    return new Defaults.Version(
        shapes, value.versions.get(version).first(), value.initial.get(version));
  }

  /** A build's schema, less what may come of a setting or the clock. */
  Schema withoutDefaults() {
    SortedMap<String, Value> bare = new TreeMap<>();
    values.forEach(
        (what, value) -> {
          List<SortedSet<String>> paths = new ArrayList<>();
          for (SortedSet<String> entries : value.initial) {
            paths.add(new TreeSet<>(entries));
            paths.getLast().removeIf(Defaults::isNote);
          }
          bare.put(what, new Value(value.use, value.versions, paths));
        });
    return new Schema(shapes, bare, migrated);
  }

  /** The object types' states that {@code build} lacks, if it adds a type. */
  private List<String> statesReplacedBy(Schema build) {
    return build.statesLackedBy(this).isEmpty()
        ? List.of()
        : statesLackedBy(build).stream()
            .filter(what -> !values.containsKey(GIVEN_UP + what))
            .toList();
  }

  private List<String> statesLackedBy(Schema other) {
    return byWholeKey().byPrefix().keySet().stream()
        .map(Schema::stateOf)
        .filter(what -> !other.values.containsKey(what))
        .toList();
  }

  /** The collections that {@code build} lacks, of the object types to which it adds one. */
  private List<String> collectionsReplacedBy(Schema build) {
    return build.byWholeKey().byPrefix().keySet().stream()
        .filter(type -> !build.collectionsLackedBy(this, type).isEmpty())
        .flatMap(type -> collectionsLackedBy(build, type).stream())
        .filter(what -> !values.containsKey(GIVEN_UP + what))
        .toList();
  }

  private List<String> collectionsLackedBy(Schema other, String objectType) {
    return values.keySet().stream()
        .filter(
            what -> what.startsWith(valuesOf(objectType, "")) && !other.values.containsKey(what))
        .toList();
  }

  private List<SortedSet<String>> written(String what) {
    Value stored = values.get(what);
    return stored == null ? List.of() : stored.versions;
  }

  private boolean lacksMigrations(String what, Value next) {
    return next.versions.size() < written(what).size();
  }

  /** A value is migrated only when it is next used, so every version may still be stored. */
  private List<String> obstacles(String what, Value next, Schema build, boolean mayGoBack) {
    List<String> reasons = new ArrayList<>();
    List<SortedSet<String>> written = written(what);
    for (int version = 0; version < written.size(); version++) {
      ShapeChange change = new ShapeChange(this, written.get(version), build, next, version);
      boolean goesBack = written.get(version).containsAll(next.versions.get(version));
      if (!goesBack) {
        add(
            reasons,
            "It drops an @Added of %s at %s, which gives stored values that field. Keep it, in a migration's old type too.",
            what,
            change.forgotten);
      }
      if (version < next.versions.size() - 1) {
        change.unreadable.addAll(change.unknown);
        String old = "migration " + (version + 1) + " of " + what;
        add(reasons, "The old type of %s can't read what is stored at %s.", old, change.unreadable);
      } else {
        add(reasons, "It changes %s at %s without a migration.", what, change.unreadable);
        if (next.use == Use.STATE || next.use == Use.ENTRY) {
          add(
              reasons,
              "It lacks a stored field of %s at %s, so turns that change such a value would wait. Keep the field, or add a migration.",
              what,
              change.dropped);
        } else {
          // An optional field may never have been filled, so it does not bar a rollback.
          add(
              reasons,
              "It lacks a stored field of %s at %s, so work that has a value there would wait. Keep the field, or add an Unknown or a migration.",
              what,
              goesBack || mayGoBack ? change.droppedValues : change.dropped);
          add(
              reasons,
              "It adds an optional field with @Added to %s at %s, and the older build would take an empty one for that value. Drop the @Added, or make the field required.",
              what,
              change.ambiguous);
        }
      }
      add(
          reasons,
          "It adds a field to %s at %s that stored values lack. Give it a value with @Added.",
          what,
          change.unfilled);
    }
    return reasons;
  }

  private static void add(
      List<String> reasons, String sentence, String what, Collection<String> paths) {
    if (!paths.isEmpty()) {
      String first = String.join(", ", paths.stream().limit(MAX_PATHS).toList());
      reasons.add(sentence.formatted(what, paths.size() > MAX_PATHS ? first + " and more" : first));
    }
  }

  /** Those of the record with that name in Java or, if there is none, with one of those stored. */
  private int migrationsOf(String javaName, Set<String> storedNames) {
    return migrated.containsKey(javaName)
        ? requireNonNull(migrated.get(javaName)).migrations
        : migrated.values().stream()
            .filter(other -> !Collections.disjoint(other.storedNames, storedNames))
            .mapToInt(Migrated::migrations)
            .max()
            .orElse(0);
  }

  private static String lacksMigration(String of, int number) {
    return "It lacks migration " + number + " of " + of + ", which this cluster has run.";
  }
}
