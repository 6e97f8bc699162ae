package dev.skald.core.deploy;

import dev.skald.core.json.Shape;
import dev.skald.core.json.Shape.Kind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Compares the {@link Shape} of what builds have written with that of a type that must read it. */
final class ShapeChange {
  private static final Set<Kind> OBJECTS = EnumSet.of(Kind.RECORD, Kind.MAP, Kind.CHOICE);
  private static final Set<Kind> TEXTS = EnumSet.of(Kind.TEXT, Kind.ENUM);

  // The kinds at each path. Successive builds may have written several.
  private final Map<String, Set<Kind>> written;
  private final Map<String, Set<Kind>> read;

  ShapeChange(Set<String> written, Set<String> read) {
    this.written = parse(written);
    this.read = parse(read);
  }

  private static Map<String, Set<Kind>> parse(Set<String> lines) {
    Map<String, Set<Kind>> kinds = new TreeMap<>();
    for (String line : lines) {
      String[] kindAndPath = line.split(" ", 2);
      // A later release may know more kinds.
      Kind kind =
          EnumSet.allOf(Kind.class).stream()
              .filter(known -> known.name().equals(kindAndPath[0]))
              .findFirst()
              .orElse(Kind.ANY);
      kinds
          .computeIfAbsent(kindAndPath[kindAndPath.length - 1], path -> EnumSet.of(kind))
          .add(kind);
    }
    return kinds;
  }

  /** The paths whose stored values are of a kind that the reader does not take. */
  List<String> retyped() {
    List<String> paths = new ArrayList<>();
    written.forEach(
        (path, kinds) -> {
          boolean fits =
              read.getOrDefault(path, Set.of()).stream()
                  .allMatch(reader -> kinds.stream().allMatch(kind -> reads(reader, kind)));
          if (!fits && isComparable(path)) {
            paths.add(path);
          }
        });
    return paths;
  }

  private static boolean reads(Kind reader, Kind stored) {
    return reader == stored
        || reader == Kind.ANY
        || stored == Kind.ANY
        || (reader == Kind.NUMBER && stored == Kind.WHOLE)
        || OBJECTS.containsAll(List.of(reader, stored))
        || TEXTS.containsAll(List.of(reader, stored));
  }

  /** The stored fields, constants and tags that the reader lacks. */
  List<String> removed() {
    return written.keySet().stream()
        .filter(path -> !read.containsKey(path) && isComparable(path))
        .toList();
  }

  /** Whether the reader has something beside {@code path} that has never been written. */
  boolean addsBeside(String path) {
    return read.keySet().stream()
        .filter(other -> !other.isEmpty() && !written.containsKey(other))
        .anyMatch(other -> parent(other).equals(parent(path)));
  }

  /** False for a constant or a tag, without which a value can't be read at all. */
  boolean isField(String path) {
    return read.getOrDefault(parent(path), Set.of()).contains(Kind.RECORD);
  }

  /** Whether all that encloses it is of one kind on both sides. */
  private boolean isComparable(String path) {
    if (path.isEmpty()) {
      return true;
    }
    Set<Kind> kinds = read.get(parent(path));
    return kinds != null
        && !kinds.contains(Kind.ANY)
        && kinds.equals(written.get(parent(path)))
        && isComparable(parent(path));
  }

  private static String parent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
