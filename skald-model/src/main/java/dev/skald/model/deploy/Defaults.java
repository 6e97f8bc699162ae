package dev.skald.model.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.value.StoredType;
import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Converted;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Sequence;
import dev.skald.model.value.StoredType.Struct;
import dev.skald.model.value.ValueCodec;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/**
 * What a build gives to the fields that a stored value lacks. It does so at every read, so a build
 * that gave anything else would change stored values with no turn.
 *
 * <p>A schema has a note for each place inside each such default: the field's path, the place's
 * path within the field, and a hash of what is there. So a default whose record gains a field is
 * still the same. A zero or an empty value has no note, and a null has one. Where only its type
 * gives a field its default, the shapes say whether that is null.
 *
 * <p>A list's order counts, and a set has none. Since a set may become a list, each place in a list
 * has one more note, as if that list were a set. It begins with the list's path, and stands in for
 * the plain one against a build that has a set there.
 */
final class Defaults {
  /** Begins a note, and parts its pieces. No path begins with it. */
  private static final String MARK = "\t";

  private static final String TAG = "@type";
  private static final String NULL = "null";
  private static final String MEMBER = "@value";

  /** Sums, since a set's members come in no fixed order. */
  private final Map<String, Long> hashes = new TreeMap<>();

  private final Set<StoredType> entered = new HashSet<>();

  /** The places of the lists in the default that is being hashed. */
  private final Set<String> lists = new HashSet<>();

  /** The one of them that is being hashed as a set, or empty. */
  private String asSet = "";

  private Defaults() {}

  static List<String> notesOf(ValueCodec codec) {
    return notesOf(codec.model(), codec.initial() == null ? null : codec.write(codec.initial()));
  }

  /** {@code initial} is a state's, as it is stored. */
  static List<String> notesOf(StoredType type, byte @Nullable [] initial) {
    Defaults defaults = new Defaults();
    defaults.findFields(type, initial == null ? null : treeOf(Stored.json(initial)), "");
    List<String> notes = new ArrayList<>();
    defaults.hashes.forEach((place, hash) -> notes.add(MARK + place + MARK + hex(hash)));
    return notes;
  }

  static boolean isNote(String entry) {
    return entry.startsWith(MARK);
  }

  /**
   * The paths of the fields that some of {@code stored} values lack, and to which the two builds
   * give different defaults.
   */
  static SortedSet<String> changed(Version before, Version after, List<Version> stored) {
    SortedSet<String> fields = new TreeSet<>();
    Set<Note> earlier = before.notesAgainst(after);
    Set<Note> later = after.notesAgainst(before);
    Set<String> suspects = new HashSet<>();
    Stream.concat(earlier.stream(), later.stream()).forEach(note -> suspects.add(note.field));
    for (Version value : stored) {
      findRetyped(List.of(before, after, value), "", new HashSet<>(), suspects);
    }
    for (String field : suspects) {
      before.impliedNull(field).ifPresent(earlier::add);
      after.impliedNull(field).ifPresent(later::add);
    }
    for (Set<Note> notes : List.of(earlier, later)) {
      for (Note note : notes) {
        if (!(earlier.contains(note) && later.contains(note))
            && before.at(note.place) != null
            && after.at(note.place) != null
            && stored.stream().anyMatch(value -> value.mayLack(note.field))) {
          fields.add(note.field);
        }
      }
    }
    return fields;
  }

  /** Adds the fields under that path whose shapes differ in the first two of the versions. */
  private static void findRetyped(
      List<Version> versions, String path, Set<List<?>> visited, Set<String> fields) {
    List<@Nullable Shape> shapes = new ArrayList<>();
    versions.forEach(version -> shapes.add(version.at(path)));
    Shape before = shapes.get(0);
    Shape after = shapes.get(1);
    boolean inInitial = versions.stream().anyMatch(version -> version.notes.contains(path));
    if (before == null || after == null || shapes.get(2) == null) {
      return;
    } else if (!visited.add(List.of(shapes, inInitial ? path : ""))) {
      return;
    }
    before
        .parts()
        .forEach(
            (name, id) -> {
              if (!id.equals(after.parts().getOrDefault(name, id))) {
                if (before.isRecord()) {
                  fields.add(path + "/" + name);
                }
                findRetyped(versions, path + "/" + name, visited, fields);
              }
            });
  }

  private record Note(String field, String place, String hash) {}

  /** One shape of a whole value, with its build's notes. */
  record Version(Map<String, Shape> shapes, String id, Set<String> notes) {
    private Set<Note> notesAgainst(Version other) {
      Set<Note> comparable = new HashSet<>();
      for (String note : notes) {
        if (isNote(note)) {
          String[] pieces = note.split(MARK, -1);
          String field = pieces[2];
          String place = field + pieces[3];
          if (pieces[1].equals(widenedList(other, field, place))) {
            comparable.add(new Note(field, place, pieces[4]));
          }
        }
      }
      return comparable;
    }

    /** The path of the field's list around that place where {@code other} has a set, or empty. */
    private String widenedList(Version other, String field, String place) {
      for (int end = field.length();
          end >= 0 && end < place.length();
          end = place.indexOf('/', end + 1)) {
        String path = place.substring(0, end);
        if (has(Shape.Kind.LIST, path) && other.has(Shape.Kind.SET, path)) {
          return path;
        }
      }
      return "";
    }

    /** The note of a field that has no default but its type's, if that is null. */
    private Optional<Note> impliedNull(String field) {
      int slash = field.lastIndexOf('/');
      String name = field.substring(slash + 1);
      Shape record = at(field.substring(0, slash));
      Shape value = record == null ? null : shapes.get(record.parts().getOrDefault(name, ""));
      boolean isNull =
          record != null
              && value != null
              && !record.names().contains(name)
              && !notes.contains(field.substring(0, slash))
              && (!value.hasZero() || record.names().contains(Shape.NOT_EMPTY + name));
      return isNull ? Optional.of(new Note(field, field, hex(hashOf("", NULL)))) : Optional.empty();
    }

    private boolean has(Shape.Kind kind, String path) {
      Shape shape = at(path);
      return shape != null && shape.kind() == kind;
    }

    private boolean mayLack(String field) {
      int slash = field.lastIndexOf('/');
      String name = field.substring(slash + 1);
      Shape record = at(field.substring(0, slash));
      return record != null && (!record.parts().containsKey(name) || record.names().contains(name));
    }

    private @Nullable Shape at(String path) {
      String here = id;
      for (String name : path.isEmpty() ? new String[0] : path.substring(1).split("/", -1)) {
        here = contentOf(here).parts().get(name);
        if (here == null) {
          return null;
        }
      }
      return contentOf(here);
    }

    private Shape contentOf(String shape) {
      return requireNonNull(shapes.get(ShapeChange.contentOf(shape, shapes)));
    }
  }

  /** {@code initial} is the part of the initial state at that path, if it has one. */
  private void findFields(StoredType type, @Nullable JsonNode given, String path) {
    JsonNode initial = given != null && given.isObject() ? given : null;
    if (initial == null && (!holdsAdded(type) || !entered.add(type))) {
      return;
    }
    switch (type) {
      case Struct struct -> {
        for (Field field : struct.fields()) {
          String place = path + "/" + field.name();
          JsonNode there = initial == null ? null : initial.get(field.name());
          JsonNode absent = field.added() == null ? there : treeOf(field.added().getBytes(UTF_8));
          hashDefault(field.type(), absent, place + MARK);
          findFields(field.type(), there, place);
        }
      }
      case Choice choice ->
          choice
              .members()
              .forEach(
                  (tag, member) -> findFields(member, memberOf(initial, tag), path + "/" + tag));
      case Maybe maybe -> findFields(maybe.content(), initial, path);
      case Converted converted -> findFields(converted.stored(), initial, path);
      case Sequence items -> findFields(items.item(), null, path + "/" + Shape.ITEM);
      case Mapping map -> {
        findFields(map.key(), null, path + "/" + Shape.KEY);
        findFields(map.value(), null, path + "/" + Shape.ITEM);
      }
      default -> {}
    }
    if (initial == null) {
      entered.remove(type);
    }
  }

  private static boolean holdsAdded(StoredType type) {
    return hasAdded(type) || type.descendants().stream().anyMatch(Defaults::hasAdded);
  }

  private static boolean hasAdded(StoredType type) {
    return type instanceof Struct struct
        && struct.fields().stream().anyMatch(field -> field.added() != null);
  }

  private static @Nullable JsonNode memberOf(@Nullable JsonNode choice, String tag) {
    if (choice == null || !tag.equals(choice.path(TAG).asString(""))) {
      return null;
    }
    return choice.has(MEMBER) ? choice.get(MEMBER) : choice;
  }

  private void hashDefault(StoredType type, @Nullable JsonNode value, String place) {
    hash(type, value, place, "");
    for (String list : List.copyOf(lists)) {
      asSet = list;
      hash(type, value, place, "");
    }
    asSet = "";
    lists.clear();
  }

  /** {@code within} tells apart the items and entries that share a place. */
  private void hash(StoredType type, @Nullable JsonNode value, String place, String within) {
    if (value == null) {
      return;
    } else if (value.isNull()) {
      add(place, within, NULL);
      return;
    }
    String inside = place + "/" + Shape.ITEM;
    switch (type) {
      case Maybe maybe -> hash(maybe.content(), value, place, within);
      case Converted converted -> hash(converted.stored(), value, place, within);
      case Struct struct -> {
        add(place, within, "{}");
        for (Field field : struct.fields()) {
          hash(field.type(), valueOf(field, value), place + "/" + field.name(), within);
        }
      }
      case Choice choice -> {
        add(place, within, value.path(TAG).asString(""));
        choice
            .members()
            .forEach(
                (tag, member) -> hash(member, memberOf(value, tag), place + "/" + tag, within));
      }
      case Sequence items -> {
        boolean ordered = !items.isSet() && !place.equals(asSet);
        if (ordered) {
          lists.add(place);
        }
        for (int i = 0; i < value.size(); i++) {
          add(place, within, "item");
          hash(items.item(), value.get(i), inside, ordered ? within + "/" + i : within);
        }
      }
      case Mapping map when value.isObject() ->
          value.forEachEntry(
              (key, member) -> {
                add(place, within, key);
                hash(map.value(), member, inside, within + "/" + key);
              });
      case Mapping map -> {
        for (JsonNode pair : value) {
          add(place, within, "entry");
          hash(map.key(), pair.get(0), place + "/" + Shape.KEY, within);
          hash(map.value(), pair.get(1), inside, within);
        }
      }
      default -> hashJson(value, place, within);
    }
  }

  /** The JSON of an {@code @Added} may itself lack a field. */
  private static @Nullable JsonNode valueOf(Field field, JsonNode record) {
    if (record.has(field.name())) {
      return record.get(field.name());
    } else if (field.added() != null) {
      return treeOf(field.added().getBytes(UTF_8));
    }
    return ShapeGraph.hasZero(field) ? null : NullNode.getInstance();
  }

  private void hashJson(JsonNode value, String place, String within) {
    if (value.isContainer()) {
      add(place, within, value.isArray() ? "[]" : "{}");
      value.forEachEntry((key, member) -> hashJson(member, place, within + "/" + key));
      for (int i = 0; value.isArray() && i < value.size(); i++) {
        hashJson(value.get(i), place, within + "/" + i);
      }
      return;
    }
    // A number that is widened is spelt otherwise.
    String text =
        value.isNumber() ? value.decimalValue().stripTrailingZeros().toString() : value.toString();
    if (!Set.of("0", "false", "\"\"").contains(text)) {
      add(place, within, text);
    }
  }

  private void add(String place, String within, String text) {
    if (asSet.isEmpty() || place.startsWith(asSet + "/")) {
      String list = asSet.replace(MARK, "");
      hashes.merge(list + MARK + place, hashOf(within, text), Long::sum);
    }
  }

  private static long hashOf(String within, String text) {
    byte[] bytes = (within + MARK + text).getBytes(UTF_8);
    return Bytes.hash(bytes, 0, bytes.length);
  }

  private static String hex(long hash) {
    return HexFormat.of().toHexDigits(hash);
  }

  private static JsonNode treeOf(byte[] json) {
    return Json.tree(Json.validText(json));
  }
}
