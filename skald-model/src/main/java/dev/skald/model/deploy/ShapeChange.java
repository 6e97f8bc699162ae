package dev.skald.model.deploy;

import static java.util.Objects.requireNonNull;

import dev.skald.model.deploy.Schema.Use;
import dev.skald.model.deploy.Shape.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Compares shapes that builds have written with the one that must now read them, by the codec's
 * rules. It gathers the paths of what would go wrong, such as {@code /address/zip}.
 */
final class ShapeChange {
  /** The classes that hold every value of each number's. Any other must stay as it is. */
  private static final List<List<String>> WIDENINGS =
      List.of(
          List.of("Byte", "Short", "Integer", "Long", "BigInteger", "BigDecimal"),
          List.of("Byte", "Short", "Integer", "Double"),
          List.of("Float", "Double"));

  private static final Map<String, String> BOXES =
      Map.of(
          "boolean", "Boolean",
          "byte", "Byte",
          "short", "Short",
          "int", "Integer",
          "long", "Long",
          "float", "Float",
          "double", "Double",
          "char", "Character");

  /** The classes that an {@code Object} gives back for their JSON. */
  private static final Set<String> PLAIN = Set.of("Boolean", "Integer", "String");

  private static final Set<Kind> SINGLE =
      Set.of(Kind.BOOLEAN, Kind.WHOLE, Kind.NUMBER, Kind.TEXT, Kind.ENUM);

  /** Two shapes are compared once, and again wherever the initial state has such a value. */
  private record Visit(String written, String read, @Nullable String initialPath, boolean inKey) {}

  /**
   * What the reader can't read at all: another type, a constant or a tag that it lacks, a rename.
   */
  final SortedSet<String> unreadable = new TreeSet<>();

  /** The stored fields that the reader lacks. */
  final SortedSet<String> unknown = new TreeSet<>();

  /** Those of them that the reader has nowhere to keep. */
  final SortedSet<String> dropped = new TreeSet<>();

  /** Those of the dropped that are not optional, or whose null is not their absence. */
  final SortedSet<String> droppedValues = new TreeSet<>();

  /** The reader's added fields that nothing gives a value. */
  final SortedSet<String> unfilled = new TreeSet<>();

  /**
   * The new optional fields of work that have {@code @Added}, whose null would pass for absence.
   */
  final SortedSet<String> ambiguous = new TreeSet<>();

  /** The fields that some stored values lack, and that have lost their {@code @Added}. */
  final SortedSet<String> forgotten = new TreeSet<>();

  private final Map<String, Shape> writtenShapes;
  private final Map<String, Shape> readShapes;
  private final Use use;
  private final Set<String> initial;
  private final Set<Visit> visited = new HashSet<>();

  /** Compares what has been {@code written} with that version of {@code build}'s {@code value}. */
  ShapeChange(
      Schema allWritten, Set<String> written, Schema build, Schema.Value value, int version) {
    writtenShapes = allWritten.shapes();
    readShapes = build.shapes();
    use = value.use();
    initial = value.initial().get(version);
    written.forEach(id -> compare(id, value.versions().get(version).first(), "", false));
  }

  /** {@code inKey} says that it is in a value by which a container finds or sorts its members. */
  private void compare(String writtenId, String readId, String path, boolean inKey) {
    if (writtenId.equals(readId)) {
      return;
    }
    Shape written = requireNonNull(writtenShapes.get(writtenId));
    Shape read = requireNonNull(readShapes.get(readId));
    if (written.kind() == Kind.UNRECORDED || written.kind() == Kind.UNSTORABLE) {
      return;
    } else if (inKey && mayMerge(written, read)) {
      unreadable.add(path);
    } else if (isRaw(read, "JsonNode") && written.kind() != Kind.MAYBE) {
      return;
    } else if (isRaw(read, "Object") && written.kind() != Kind.MAYBE) {
      if (!isPlainJson(writtenId, new HashSet<>())) {
        unreadable.add(path.isEmpty() ? "/" : path);
      }
    } else if (read.kind() == Kind.MAYBE) {
      compare(contentOf(writtenId, writtenShapes), contentOf(readId, readShapes), path, inKey);
    } else if (!fits(written, read)
        || mayBeNull(written, read)
        || keysChangeForm(written, read)
        || holdsLess(written, read)
        || sortsOtherwise(written, read)) {
      unreadable.add(path.isEmpty() ? "/" : path);
    } else if (written.kind() == Kind.ENUM && read.kind() == Kind.ENUM) {
      lacked(written.names(), read.names()).forEach(name -> unreadable.add(path + "/" + name));
    } else if (!written.parts().isEmpty() || read.isRecord()) {
      boolean inInitial =
          initial.stream().anyMatch(record -> (record + "/").startsWith(path + "/"));
      if (visited.add(new Visit(writtenId, readId, inInitial ? path : null, inKey))) {
        compareParts(written, read, path, inKey);
      }
    }
  }

  private void compareParts(Shape written, Shape read, String path, boolean inKey) {
    List<String> lacked = lacked(written.parts().keySet(), read.parts().keySet());
    if (read.isRecord()) {
      compareFields(written, read, lacked, path);
    } else {
      lacked.forEach(tag -> unreadable.add(path + "/" + tag));
    }
    written
        .parts()
        .forEach(
            (name, part) -> {
              String reader = read.parts().get(name);
              if (reader != null) {
                compare(part, reader, path + "/" + name, inKey || isKey(name, read));
              }
            });
  }

  private void compareFields(Shape written, Shape read, List<String> lacked, String path) {
    List<String> added = lacked(read.parts().keySet(), written.parts().keySet());
    boolean rewritten = use == Use.STATE || use == Use.ENTRY;
    boolean kept = (use == Use.STATE && path.isEmpty()) || read.kind() == Kind.OPEN_RECORD;
    for (String field : lacked) {
      unknown.add(path + "/" + field);
      if (!added.isEmpty()) {
        unreadable.add(path + "/" + field); // That is what a rename looks like.
      } else if (!kept) {
        dropped.add(path + "/" + field);
        Shape value = requireNonNull(writtenShapes.get(written.parts().get(field)));
        if (value.kind() != Kind.MAYBE || written.names().contains(field)) {
          droppedValues.add(path + "/" + field);
        }
      }
    }
    for (String field : lacked(written.names(), read.names())) {
      if (read.parts().containsKey(field)) {
        forgotten.add(path + "/" + field);
      }
    }
    for (String field : added) {
      Shape value = requireNonNull(readShapes.get(read.parts().get(field)));
      boolean filled =
          initial.contains(path)
              || read.names().contains(field)
              || (Shape.mayBeEmpty(value.kind(), value.type())
                  && !read.names().contains(Shape.NOT_EMPTY + field));
      boolean takesZero = !rewritten && !read.names().contains(Shape.NOT_NULL + field);
      if (!filled && !takesZero && lacked.isEmpty()) {
        unfilled.add(path + "/" + field);
      }
      if (!rewritten
          && value.kind() == Kind.MAYBE
          && read.names().contains(field)
          && !wasAddedBefore(field, written)) {
        ambiguous.add(path + "/" + field);
      }
    }
  }

  private boolean wasAddedBefore(String field, Shape to) {
    return writtenShapes.values().stream()
        .anyMatch(
            later ->
                later.names().contains(field)
                    && later.parts().keySet().containsAll(to.parts().keySet()));
  }

  /** Nothing keeps a null out of a {@code Long}, even one that is not {@code @Nullable}. */
  private static boolean mayBeNull(Shape written, Shape read) {
    return BOXES.containsKey(read.type())
        && !written.type().isEmpty()
        && !BOXES.containsKey(written.type());
  }

  /** A container that begins to sort may merge or reorder its members. */
  private static boolean holdsLess(Shape written, Shape read) {
    return written.kind() != Kind.ENUM
        && written.names().contains(Shape.CONTAINER)
        && !written.names().containsAll(read.names());
  }

  /** A map is stored as an object if each key is a single value, and otherwise as pairs. */
  private boolean keysChangeForm(Shape written, Shape read) {
    return written.kind() == Kind.MAP
        && written.parts().containsKey(Shape.KEY)
        && hasSingleKeys(written, writtenShapes) != hasSingleKeys(read, readShapes);
  }

  private static boolean hasSingleKeys(Shape map, Map<String, Shape> shapes) {
    return SINGLE.contains(requireNonNull(shapes.get(map.parts().get(Shape.KEY))).kind());
  }

  private static boolean isKey(String part, Shape of) {
    return of.kind() == Kind.MAP
        ? part.equals(Shape.KEY)
        : of.kind() == Kind.SET || (of.kind() == Kind.LIST && of.names().contains(Shape.SORTED));
  }

  /** Values that differed may be equal as JSON, or once one optional is left of two. */
  private boolean mayMerge(Shape written, Shape read) {
    return (read.kind() == Kind.RAW && !written.type().equals(read.type()))
        || optionalsIn(written, writtenShapes) > optionalsIn(read, readShapes);
  }

  private static int optionalsIn(Shape shape, Map<String, Shape> shapes) {
    return shape.kind() == Kind.MAYBE
        ? 1 + optionalsIn(requireNonNull(shapes.get(shape.parts().get(Shape.ITEM))), shapes)
        : 0;
  }

  /** Constants, times and ids have another order as text. */
  private boolean sortsOtherwise(Shape written, Shape read) {
    String member = read.kind() == Kind.MAP ? Shape.KEY : Shape.ITEM;
    if (!read.names().contains(Shape.SORTED) || !written.names().contains(Shape.SORTED)) {
      return false;
    }
    Shape from = requireNonNull(writtenShapes.get(written.parts().get(member)));
    Shape to = requireNonNull(readShapes.get(read.parts().get(member)));
    return to.type().equals("String") && !from.type().equals("String");
  }

  private static boolean isRaw(Shape shape, String type) {
    return shape.kind() == Kind.RAW && shape.type().equals(type);
  }

  /** Whether an {@code Object} would hold the same values, and not a long as an Integer, say. */
  private boolean isPlainJson(String id, Set<String> met) {
    Shape shape = requireNonNull(writtenShapes.get(id));
    return switch (shape.kind()) {
      case RAW, ENUM, UNSTORABLE, UNRECORDED -> true;
      case BOOLEAN, WHOLE, NUMBER, TEXT ->
          shape.type().isEmpty() || PLAIN.contains(BOXES.getOrDefault(shape.type(), shape.type()));
      case CHOICE -> false;
      case MAYBE, LIST, SET, MAP, RECORD, OPEN_RECORD ->
          !met.add(id)
              || (hasTextKeys(shape)
                  && shape.parts().values().stream().allMatch(part -> isPlainJson(part, met)));
    };
  }

  private boolean hasTextKeys(Shape written) {
    String key = written.kind() == Kind.MAP ? written.parts().get(Shape.KEY) : null;
    return key == null
        || Set.of(Kind.TEXT, Kind.ENUM).contains(requireNonNull(writtenShapes.get(key)).kind());
  }

  /** Whether every value of one is a value of the other, as far as their own level goes. */
  private static boolean fits(Shape written, Shape read) {
    boolean vague = written.type().isEmpty();
    String from = BOXES.getOrDefault(written.type(), written.type());
    String to = BOXES.getOrDefault(read.type(), read.type());
    Kind kind = read.kind();
    // The function of a storeAs does not expect another class's spelling.
    boolean toText = to.equals("String") && !read.names().contains(Shape.CONVERTED);
    return switch (written.kind()) {
      case WHOLE, NUMBER ->
          vague
              ? kind == written.kind() || kind == Kind.NUMBER
              : from.equals(to) || widens(from, to);
      case TEXT ->
          vague
              ? kind == Kind.TEXT || kind == Kind.ENUM
              : from.equals(to) || (toText && !from.equals("byte[]"));
      case ENUM -> kind == Kind.ENUM || toText;
      case LIST -> kind == Kind.LIST || (vague && kind == Kind.SET);
      case SET -> kind == Kind.LIST || kind == Kind.SET;
      case RECORD, OPEN_RECORD -> read.isRecord();
      case RAW -> from.equals(to);
      case BOOLEAN -> kind == Kind.BOOLEAN && (vague || from.equals(to));
      case MAP, CHOICE -> kind == written.kind();
      case MAYBE, UNSTORABLE, UNRECORDED -> false;
    };
  }

  static boolean isPrimitive(String type) {
    return BOXES.containsKey(type);
  }

  private static boolean widens(String from, String to) {
    return WIDENINGS.stream()
        .anyMatch(chain -> chain.contains(from) && chain.indexOf(from) < chain.indexOf(to));
  }

  static String contentOf(String id, Map<String, Shape> shapes) {
    Shape shape = requireNonNull(shapes.get(id));
    return shape.kind() == Kind.MAYBE
        ? contentOf(requireNonNull(shape.parts().get(Shape.ITEM)), shapes)
        : id;
  }

  private static List<String> lacked(Set<String> names, Set<String> by) {
    return names.stream().filter(name -> !by.contains(name)).toList();
  }
}
