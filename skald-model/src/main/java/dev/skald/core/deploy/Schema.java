package dev.skald.core.deploy;

import dev.skald.core.json.Shape;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The forms of data that a build writes, or that any of a cluster's builds may have written.
 *
 * <p>A directory of format 2 refuses a manifest with fields that it does not know, and passes over
 * entries of {@code states} that a build lacks. So shapes and stored names are filed there too,
 * under keys with a space, which no object type's name has.
 *
 * @param states by object type
 * @param records how many migrations each other stored record has, if any, by its name in Java
 */
public record Schema(SortedMap<String, State> states, SortedMap<String, Integer> records) {
  private static final String SHAPE = "shape ";
  private static final String ALWAYS = "always ";
  private static final String OMISSIBLE = "omissible ";
  private static final String NAMES = "names ";
  private static final String VALUE = "value ";
  private static final String ANSWER = "answer ";
  private static final String COMMANDS = "results of commands";

  /** One object type's state: how many migrations it has, and its fields after the last. */
  public record State(int migrations, SortedSet<String> fields) {
    private State union(State other) {
      if (migrations != other.migrations) {
        return migrations > other.migrations ? this : other;
      }
      SortedSet<String> all = new TreeSet<>(fields);
      all.addAll(other.fields);
      return new State(migrations, all);
    }

    private State intersection(State other) {
      SortedSet<String> both = new TreeSet<>(fields);
      both.retainAll(other.fields);
      return new State(migrations, both);
    }
  }

  public static Schema empty() {
    return new Schema(new TreeMap<>(), new TreeMap<>());
  }

  /** {@code shapes} are those of each migration's old type, and then of the state itself. */
  public void addState(String type, SortedSet<String> fields, List<SortedSet<String>> shapes) {
    states.put(type, new State(shapes.size() - 1, fields));
    for (int version = 0; version < shapes.size(); version++) {
      states.put(shapeKey(type, version), new State(0, shapes.get(version)));
    }
  }

  /** Notes the nested fields that an earlier format may have omitted from a state's version. */
  public void addOmissible(String type, int version, SortedSet<String> fields) {
    if (!fields.isEmpty()) {
      states.put(OMISSIBLE + shapeKey(type, version), new State(0, fields));
    }
  }

  /** As {@link #addState}, for any other stored value. {@code what} is its name for operators. */
  public void addValue(String what, List<SortedSet<String>> shapes) {
    addState(VALUE + what, new TreeSet<>(), shapes);
  }

  /** As {@link #addValue}, for a command's result, which is stored only while a saga holds it. */
  public void addAnswer(String command, List<SortedSet<String>> shapes) {
    addState(ANSWER + command, new TreeSet<>(), shapes);
  }

  /**
   * The commands whose results, as this build writes them, {@code build} could not read. The
   * cluster's {@code history} tells which constants and tags every build has had.
   */
  public List<String> commandsUnreadableBy(Schema build, Schema history) {
    Schema written = empty().union(this);
    written.states.replaceAll(
        (key, own) ->
            key.startsWith(ALWAYS) ? own.intersection(history.states.getOrDefault(key, own)) : own);
    List<String> commands = new ArrayList<>();
    states.forEach(
        (key, stored) -> {
          State next = build.states.get(key);
          if (next != null
              && key.startsWith(ANSWER)
              && !written.unreadableShapes(key, key, key, stored, next, build).isEmpty()) {
            commands.add(key.substring(ANSWER.length()));
          }
        });
    return commands;
  }

  /** {@code storedName} is one that stays the same when the class is renamed. */
  public void addRecord(String javaName, String storedName, int migrations) {
    records.merge(javaName, migrations, Math::max);
    states.merge(NAMES + javaName, new State(0, new TreeSet<>(Set.of(storedName))), State::union);
  }

  /** Notes that a record which has migrations is some command's result. */
  public void addCommandResult(String javaName) {
    states.merge(COMMANDS, new State(0, new TreeSet<>(Set.of(javaName))), State::union);
  }

  private static String shapeKey(String type, int version) {
    return SHAPE + version + " " + type;
  }

  private Set<String> lines(String key) {
    State entry = states.get(key);
    return entry == null ? Set.of() : entry.fields;
  }

  /** All that this cluster may have written, once it has also run {@code build}. */
  public Schema union(Schema build) {
    Schema all = new Schema(new TreeMap<>(states), new TreeMap<>(records));
    build.states.forEach(
        (key, state) -> {
          if (!key.startsWith(SHAPE)) {
            all.states.merge(key, state, State::union);
          }
          // A migration's old type only reads, so only the last shape is written.
          String current = shapeKey(key, state.migrations);
          State shape = build.states.get(current);
          if (shape != null) {
            all.states.merge(current, shape, State::union);
            all.states.merge(ALWAYS + current, shape, State::intersection);
          }
        });
    build.records.forEach((name, count) -> all.records.merge(name, count, Math::max));
    return all;
  }

  /** Begins anew from {@code build}, but still knows which fields a state may have omitted. */
  public Schema restartedFrom(Schema build) {
    Schema kept = new Schema(new TreeMap<>(states), new TreeMap<>());
    kept.states.keySet().removeIf(key -> !key.startsWith(OMISSIBLE));
    return kept.union(build);
  }

  /**
   * The {@link Parts#everyField} of each of {@code build}'s states that lacks no field of these.
   */
  public List<String> statesWithEveryField(Schema build) {
    List<String> parts = new ArrayList<>();
    build.states.forEach(
        (type, state) -> {
          State stored = states.get(type);
          if (stored == null || type.contains(" ") || stored.migrations != state.migrations) {
            return;
          }
          String key = shapeKey(type, state.migrations);
          ShapeChange change = new ShapeChange(lines(key), build.lines(key));
          Set<String> omissible = build.lines(OMISSIBLE + key);
          if (state.fields.containsAll(stored.fields)
              && omissible.containsAll(lines(OMISSIBLE + key))
              && change.removed().stream().noneMatch(change::isField)) {
            parts.add(Parts.everyField(type, build.lines(key), omissible));
          }
        });
    return parts;
  }

  /** Why {@code build} could not read all that has been written in these forms, a sentence each. */
  public List<String> unreadableBy(Schema build) {
    List<String> reasons = new ArrayList<>();
    states.forEach(
        (type, stored) -> {
          State next = build.states.get(type);
          if (next != null && !type.contains(" ")) {
            reasons.addAll(unreadableStates(type, stored, next, build));
          } else if (next != null && type.startsWith(VALUE)) {
            String what = type.substring(VALUE.length());
            reasons.addAll(unreadableShapes(type, what, what, stored, next, build));
          }
        });
    records.forEach(
        (name, count) -> {
          if (build.migrationsOf(name, lines(NAMES + name)) < count) {
            reasons.add(lacksMigration(name, count));
          }
        });
    return reasons;
  }

  private List<String> unreadableStates(String type, State stored, State next, Schema build) {
    if (next.migrations < stored.migrations) {
      return List.of(lacksMigration("the state of " + type, stored.migrations));
    }
    if (next.migrations == stored.migrations
        && !stored.fields.containsAll(next.fields)
        && !next.fields.containsAll(stored.fields)) {
      return List.of(
          "It changes the fields of %s from %s to %s without a migration."
              .formatted(type, stored.fields, next.fields));
    }
    return unreadableShapes(type, type, "the state of " + type, stored, next, build);
  }

  private List<String> unreadableShapes(
      String entry, String owner, String what, State stored, State next, Schema build) {
    List<String> reasons = new ArrayList<>();
    // A value is migrated only when it is next used, so every version may still be stored.
    for (int version = 0; version <= Math.min(stored.migrations, next.migrations); version++) {
      String key = shapeKey(entry, version);
      if (build.lines(key).isEmpty()) {
        continue; // Its release of Skald tells no shapes.
      }
      Set<String> written = entry.contains(" ") ? lines(key) : written(key, version, stored);
      ShapeChange change = new ShapeChange(written, build.lines(key));
      Set<String> paths = new TreeSet<>(change.retyped());
      if (version < next.migrations) {
        paths.addAll(change.removed());
        add(
            reasons,
            "The old type of migration "
                + (version + 1)
                + " of %s can't read what is stored at %s.",
            owner,
            paths);
      } else {
        change.removed().stream()
            .filter(path -> change.addsBeside(path) || losesChoice(key, change, path))
            .forEach(paths::add);
        add(reasons, "It changes %s at %s without a migration.", what, paths);
      }
    }
    return reasons;
  }

  /** Builds on earlier releases told only the names of the state's own fields. */
  private Set<String> written(String key, int version, State stored) {
    Set<String> lines = new TreeSet<>(lines(key));
    if (version == stored.migrations) {
      lines.add(Shape.Kind.RECORD + " ");
      stored.fields.stream()
          .map(field -> " " + Shape.path("", field))
          .filter(path -> lines(key).stream().noneMatch(line -> line.endsWith(path)))
          .forEach(path -> lines.add(Shape.Kind.ANY + path));
    }
    return lines;
  }

  /** A constant or a tag that some build lacked may go again, so that a rollback is possible. */
  private boolean losesChoice(String key, ShapeChange change, String path) {
    return !change.isField(path)
        && lines(ALWAYS + key).stream().anyMatch(line -> line.endsWith(" " + path));
  }

  private static void add(
      List<String> reasons, String sentence, String type, Collection<String> paths) {
    if (!paths.isEmpty()) {
      reasons.add(
          sentence.formatted(
              type,
              paths.stream()
                  .map(path -> path.isEmpty() ? "/" : path)
                  .collect(Collectors.joining(", "))));
    }
  }

  /** Those of the record with that name in Java or, if there is none, with one of those stored. */
  private int migrationsOf(String javaName, Set<String> storedNames) {
    Integer own = records.get(javaName);
    return own != null
        ? own
        : records.entrySet().stream()
            .filter(other -> !Collections.disjoint(lines(NAMES + other.getKey()), storedNames))
            .mapToInt(other -> other.getValue())
            .max()
            .orElse(0);
  }

  private static String lacksMigration(String of, int number) {
    return "It lacks migration " + number + " of " + of + ", which this cluster has run.";
  }
}
