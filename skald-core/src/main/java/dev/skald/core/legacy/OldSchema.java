package dev.skald.core.legacy;

import dev.skald.model.deploy.Schema;
import dev.skald.model.deploy.Schema.Use;
import dev.skald.model.deploy.Shape;
import dev.skald.model.deploy.Shape.Kind;
import dev.skald.model.json.Json;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Reads what the directory of formats 2 and 3 recorded of the data that its builds wrote. Format 2
 * has only the names of each state's own fields. Format 3 also lists the places in each value, as
 * lines such as {@code TEXT /address/zip}, merged over all builds.
 */
public final class OldSchema {
  private record Entry(int migrations, Set<String> fields) {}

  /** Entries of {@code states} whose keys have a space are not states. */
  private record Row(SortedMap<String, Entry> states, Map<String, Integer> records) {
    Set<String> lines(String key) {
      Entry entry = states.get(key);
      return entry == null ? Set.of() : entry.fields;
    }
  }

  /** One place in a value, with every kind that a build has had there. */
  private static final class Place {
    final Set<String> kinds = new HashSet<>();
    final Map<String, Place> inside = new TreeMap<>();
    boolean inEveryBuild;

    Place at(String path) {
      Place place = this;
      for (String step : path.isEmpty() ? new String[0] : path.substring(1).split("/", -1)) {
        String name = step.replace("~1", "/").replace("~0", "~");
        place = place.inside.computeIfAbsent(name, unseen -> new Place());
      }
      return place;
    }
  }

  private final Row row;
  private final Schema schema = Schema.empty();

  private OldSchema(Row row) {
    this.row = row;
  }

  public static Schema read(byte[] json) {
    OldSchema old = new OldSchema(Json.read(json, Row.class));
    old.row.states.forEach(old::addValue);
    old.row.records.forEach(
        (name, migrations) -> {
          Set<String> storedNames = old.row.lines("names " + name);
          (storedNames.isEmpty() ? Set.of(name) : storedNames)
              .forEach(stored -> old.schema.addRecord(name, stored, migrations));
        });
    return old.schema;
  }

  private void addValue(String key, Entry entry) {
    String[] words = key.split(" ", 2);
    if (words.length == 1) {
      addVersions(key, entry, Schema.stateOf(key), Use.STATE);
    } else if (words[0].equals("value")) {
      addVersions(key, entry, words[1], Use.MESSAGE); // Only a reader's use matters.
    } else if (words[0].equals("answer")) {
      addVersions(key, entry, Schema.resultOf(words[1]), Use.COMMAND_RESULT);
    }
  }

  private void addVersions(String key, Entry entry, String what, Use use) {
    for (int version = 0; version <= entry.migrations; version++) {
      Place root = new Place();
      String shape = "shape " + version + " " + key;
      for (String line : row.lines(shape)) {
        root.at(pathOf(line)).kinds.add(line.substring(0, line.indexOf(' ')));
      }
      row.lines("always " + shape).forEach(line -> root.at(pathOf(line)).inEveryBuild = true);
      if (use == Use.STATE && version == entry.migrations) {
        root.kinds.clear();
        root.kinds.add("RECORD");
        entry.fields.forEach(field -> root.inside.putIfAbsent(field, new Place()));
      }
      schema.addWritten(what, use, version, Set.of(file(root)));
    }
  }

  private static String pathOf(String line) {
    return line.substring(line.indexOf(' ') + 1);
  }

  private String file(Place place) {
    Kind kind = kindOf(place.kinds);
    SortedMap<String, String> parts = new TreeMap<>();
    SortedSet<String> names = new TreeSet<>();
    place.inside.forEach(
        (name, part) -> {
          // Those releases let a rollback take back a constant or a tag that some build lacked.
          if (kind == Kind.ENUM && part.inEveryBuild) {
            names.add(name);
          } else if (kind == Kind.CHOICE ? part.inEveryBuild : kind != Kind.ENUM) {
            parts.put(name, file(part));
          }
        });
    String id = "old" + schema.shapes().size();
    schema.shapes().put(id, new Shape(kind, "", parts, names));
    return id;
  }

  private static Kind kindOf(Set<String> kinds) {
    if (kinds.equals(Set.of("WHOLE", "NUMBER"))) {
      return Kind.NUMBER;
    }
    return kinds.size() != 1 || kinds.contains("ANY") || kinds.contains("CONSTANT")
        ? Kind.UNRECORDED
        : Kind.valueOf(kinds.iterator().next());
  }
}
