package dev.skald.core.deploy;

import static java.util.Objects.requireNonNull;

import dev.skald.core.deploy.Schema.Use;
import dev.skald.core.deploy.Shape.Kind;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Compares shapes that builds have written with the one that must now read them, by the codec's
 * rules. It gathers the paths of what would go wrong, such as {@code /address/zip}.
 */
final class ShapeChange {
  /** The classes that hold every value of each number's. Any other must stay as it is. */
  private static final List<List<String>> WIDENINGS =
      List.of(
          List.of("Byte", "Short", "Integer", "Long", "BigInteger", "BigDecimal"),
          List.of("Byte", "Short", "Integer", "Double", "BigDecimal"),
          List.of("Float", "Double", "BigDecimal"));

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

  private static final Set<Kind> MAY_BE_EMPTY = Set.of(Kind.MAYBE, Kind.LIST, Kind.SET, Kind.MAP);

  /** Where a value lies, which decides what an unknown or an absent field does there. */
  private enum Place {
    /** A state's own unknown fields are kept. */
    TOP_OF_STATE,
    /** The initial state may have a value for an absent field. */
    IN_STATE,
    /** It is written back, and has no counterpart in an initial state. */
    REWRITTEN,
    /** Unknown fields are passed over, and absent ones are zero. */
    ONLY_READ;

    Place field() {
      return this == TOP_OF_STATE ? IN_STATE : this;
    }

    Place item() {
      return this == ONLY_READ ? this : REWRITTEN;
    }
  }

  private record Visit(String written, String read, Place place) {}

  /**
   * What the reader can't read at all: another type, a constant or a tag that it lacks, a rename.
   */
  final SortedSet<String> unreadable = new TreeSet<>();

  /** The stored fields that the reader lacks, and those of them that a write would erase. */
  final SortedSet<String> unknown = new TreeSet<>();

  final SortedSet<String> erased = new TreeSet<>();

  /** The reader's added fields that nothing gives a value. */
  final SortedSet<String> unfilled = new TreeSet<>();

  private final Map<String, Shape> writtenShapes;
  private final Map<String, Shape> readShapes;
  private final Set<Visit> visited = new HashSet<>();

  ShapeChange(Schema history, Set<String> written, Schema build, String read, Use use) {
    writtenShapes = history.shapes();
    readShapes = build.shapes();
    Place root =
        switch (use) {
          case STATE -> Place.TOP_OF_STATE;
          case ENTRY -> Place.REWRITTEN;
          case MESSAGE, COMMAND_RESULT -> Place.ONLY_READ;
        };
    written.forEach(id -> compare(id, read, root, ""));
  }

  private void compare(String writtenId, String readId, Place place, String path) {
    if (writtenId.equals(readId)) {
      return;
    }
    Shape written = requireNonNull(writtenShapes.get(writtenId));
    Shape read = requireNonNull(readShapes.get(readId));
    if (written.kind() == Kind.UNRECORDED || written.kind() == Kind.UNSTORABLE || readsAny(read)) {
      return;
    } else if (read.kind() == Kind.MAYBE) {
      compare(contentOf(writtenId, written), contentOf(readId, read), place, path);
    } else if (written.kind() == Kind.MAYBE && !BOXES.containsKey(read.type())) {
      compare(contentOf(writtenId, written), readId, place, path);
    } else if (!fits(written, read)) {
      unreadable.add(path.isEmpty() ? "/" : path);
    } else if (written.kind() == Kind.ENUM && read.kind() == Kind.ENUM) {
      lacked(written.names(), read.names()).forEach(name -> unreadable.add(path + "/" + name));
    } else if (!written.parts().isEmpty() || read.isRecord()) {
      if (visited.add(new Visit(writtenId, readId, place))) {
        compareParts(written, read, place, path);
      }
    }
  }

  private void compareParts(Shape written, Shape read, Place place, String path) {
    List<String> lacked = lacked(written.parts().keySet(), read.parts().keySet());
    if (read.isRecord()) {
      compareFields(
          lacked, lacked(read.parts().keySet(), written.parts().keySet()), read, place, path);
    } else {
      lacked.forEach(tag -> unreadable.add(path + "/" + tag));
    }
    Place inner =
        read.kind() == Kind.LIST || read.kind() == Kind.SET ? place.item() : place.field();
    written
        .parts()
        .forEach(
            (name, part) -> {
              String reader = read.parts().get(name);
              if (reader != null) {
                compare(part, reader, inner, path + "/" + name);
              }
            });
  }

  private void compareFields(
      List<String> lacked, List<String> added, Shape read, Place place, String path) {
    boolean kept = place == Place.TOP_OF_STATE || read.kind() == Kind.OPEN_RECORD;
    for (String field : lacked) {
      unknown.add(path + "/" + field);
      if (!added.isEmpty()) {
        unreadable.add(path + "/" + field); // That is what a rename looks like.
      } else if (!kept && place != Place.ONLY_READ) {
        erased.add(path + "/" + field);
      }
    }
    for (String field : added) {
      Shape value = requireNonNull(readShapes.get(read.parts().get(field)));
      boolean filled =
          read.names().contains(field)
              || MAY_BE_EMPTY.contains(value.kind())
              || value.type().equals("byte[]");
      if (!filled && place == Place.REWRITTEN && lacked.isEmpty()) {
        unfilled.add(path + "/" + field);
      }
    }
  }

  private static boolean readsAny(Shape read) {
    return read.kind() == Kind.RAW && Set.of("Object", "JsonNode").contains(read.type());
  }

  /** Whether every value of one is a value of the other, as far as their own level goes. */
  private static boolean fits(Shape written, Shape read) {
    boolean vague = written.type().isEmpty();
    String from = BOXES.getOrDefault(written.type(), written.type());
    String to = BOXES.getOrDefault(read.type(), read.type());
    Kind kind = read.kind();
    return switch (written.kind()) {
      case WHOLE, NUMBER ->
          vague
              ? kind == written.kind() || kind == Kind.NUMBER
              : from.equals(to) || widens(from, to);
      case TEXT ->
          vague ? kind == Kind.TEXT || kind == Kind.ENUM : from.equals(to) || to.equals("String");
      case ENUM -> kind == Kind.ENUM || to.equals("String");
      case LIST -> kind == Kind.LIST || (vague && kind == Kind.SET);
      case SET -> kind == Kind.LIST || kind == Kind.SET;
      case RECORD, OPEN_RECORD -> read.isRecord();
      case RAW -> from.equals(to);
      case BOOLEAN, MAP, CHOICE -> kind == written.kind();
      case MAYBE, UNSTORABLE, UNRECORDED -> false;
    };
  }

  private static boolean widens(String from, String to) {
    return WIDENINGS.stream()
        .anyMatch(chain -> chain.contains(from) && chain.indexOf(from) < chain.indexOf(to));
  }

  private static String contentOf(String id, Shape shape) {
    return shape.kind() == Kind.MAYBE ? requireNonNull(shape.parts().get(Shape.ITEM)) : id;
  }

  private static List<String> lacked(Set<String> names, Set<String> by) {
    return names.stream().filter(name -> !by.contains(name)).toList();
  }
}
