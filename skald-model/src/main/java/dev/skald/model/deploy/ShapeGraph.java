package dev.skald.model.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.model.deploy.Shape.Kind;
import dev.skald.model.value.KotlinRecords;
import dev.skald.model.value.StoredType;
import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Constants;
import dev.skald.model.value.StoredType.Converted;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Raw;
import dev.skald.model.value.StoredType.Scalar;
import dev.skald.model.value.StoredType.Sequence;
import dev.skald.model.value.StoredType.Struct;
import dev.skald.model.wire.Bytes;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns a stored type into {@link Shape}s. A shape's id is a hash of all that it reaches, so builds
 * and values share the shapes that they have in common.
 */
final class ShapeGraph {
  /** A shape before it has an id. A recursive type is a cycle of these. */
  private static final class Node {
    Kind kind = Kind.UNSTORABLE;
    String type = "";
    final SortedMap<String, Node> parts = new TreeMap<>();
    final SortedSet<String> names = new TreeSet<>();
    @Nullable String id;
  }

  private final Map<StoredType, Node> nodes = new HashMap<>();
  private final Map<String, Shape> shapes;

  private ShapeGraph(Map<String, Shape> shapes) {
    this.shapes = shapes;
  }

  /** Adds the shapes of {@code type}, which is null if it can't be stored, and gives its id. */
  static String add(@Nullable StoredType type, Map<String, Shape> shapes) {
    ShapeGraph graph = new ShapeGraph(shapes);
    return graph.file(type == null ? new Node() : graph.nodeOf(type));
  }

  /** As {@link Shape#hasZero}. */
  static boolean hasZero(Field field) {
    Map<String, Shape> shapes = new HashMap<>();
    String id = add(field.type(), shapes);
    return !field.nullable()
        && !(field.type() instanceof Converted)
        && requireNonNull(shapes.get(id)).hasZero();
  }

  /** The same for an enum with those constants. */
  static String addConstants(List<String> names, Map<String, Shape> shapes) {
    Node node = new Node();
    node.kind = Kind.ENUM;
    node.names.addAll(names);
    return new ShapeGraph(shapes).file(node);
  }

  /**
   * Adds the paths at which {@code value} has a record, for a state's added fields to be copied
   * from. A collection has no such paths, since stored ones may have any other items or keys.
   */
  static void addRecordPaths(
      StoredType type, @Nullable Object value, String path, Set<String> paths) {
    if (value == null) {
      return;
    }
    switch (type) {
      case Struct struct -> {
        paths.add(path);
        for (Field field : struct.fields()) {
          addRecordPaths(field.type(), field.of(value), path + "/" + field.name(), paths);
        }
      }
      case Choice choice ->
          choice
              .members()
              .forEach(
                  (tag, member) -> {
                    if (member.type().isInstance(value)) {
                      addRecordPaths(member, value, path + "/" + tag, paths);
                    }
                  });
      case Maybe maybe when value instanceof Optional<?> optional ->
          addRecordPaths(maybe.content(), optional.orElse(null), path, paths);
      case Converted converted ->
          addRecordPaths(converted.stored(), converted.to().apply(value), path, paths);
      default -> {}
    }
  }

  private Node nodeOf(StoredType type) {
    if (type instanceof Converted converted) {
      Node stored = nodeOf(converted.stored());
      if (stored.kind != Kind.TEXT) {
        return stored;
      }
      Node marked = new Node();
      marked.kind = stored.kind;
      marked.type = stored.type;
      marked.names.add(Shape.CONVERTED);
      return marked;
    } else if (nodes.containsKey(type)) {
      return nodes.get(type);
    }
    Node node = new Node();
    nodes.put(type, node);
    node.kind =
        switch (type) {
          case Scalar scalar -> {
            node.type = type.type().getSimpleName();
            yield switch (scalar.kind()) {
              case BOOLEAN, VOID -> Kind.BOOLEAN;
              case WHOLE -> Kind.WHOLE;
              case NUMBER -> Kind.NUMBER;
              case TEXT -> Kind.TEXT;
            };
          }
          case Constants constants -> {
            node.names.addAll(constants.names());
            yield Kind.ENUM;
          }
          case Maybe maybe -> {
            node.parts.put(Shape.ITEM, nodeOf(maybe.content()));
            yield Kind.MAYBE;
          }
          case Sequence items -> {
            node.type = items.isSet() ? "Set" : "List";
            node.parts.put(Shape.ITEM, nodeOf(items.item()));
            addDemands(type, node);
            yield items.isSet() ? Kind.SET : Kind.LIST;
          }
          case Mapping map -> {
            node.parts.put(Shape.KEY, nodeOf(map.key()));
            node.parts.put(Shape.ITEM, nodeOf(map.value()));
            addDemands(type, node);
            yield Kind.MAP;
          }
          case Struct struct -> {
            struct.fields().forEach(field -> addField(field, struct, node));
            yield struct.keepsUnknown() ? Kind.OPEN_RECORD : Kind.RECORD;
          }
          case Choice choice -> {
            choice.members().forEach((tag, member) -> node.parts.put(tag, nodeOf(member)));
            yield Kind.CHOICE;
          }
          case Raw raw -> {
            node.type = raw.type().getSimpleName();
            yield Kind.RAW;
          }
          case Converted converted -> throw new IllegalStateException("It has its stored form's");
        };
    return node;
  }

  private static void addDemands(StoredType container, Node node) {
    node.names.add(Shape.CONTAINER);
    if (container.sorts()) {
      node.names.add(Shape.SORTED);
    }
    if (container.refusesNulls()) {
      node.names.add(Shape.NO_NULLS);
    }
  }

  private void addField(Field field, Struct struct, Node record) {
    Node value = nodeOf(field.type());
    if (field.nullable()) {
      Node maybe = new Node();
      maybe.kind = Kind.MAYBE;
      maybe.parts.put(Shape.ITEM, value);
      value = maybe;
    }
    record.parts.put(field.name(), value);
    if (field.added() != null) {
      record.names.add(field.name());
    }
    boolean empty = Shape.mayBeEmpty(value.kind, value.type);
    if (empty && !field.nullable() && field.type() instanceof Converted) {
      record.names.add(Shape.NOT_EMPTY + field.name());
      empty = false;
    }
    Class<?> type = field.type().type();
    if (!empty
        && !type.isPrimitive()
        && type != String.class
        && KotlinRecords.isKotlin(struct.type())) {
      record.names.add(Shape.NOT_NULL + field.name());
    }
  }

  private String file(Node node) {
    if (node.id != null) {
      return node.id;
    }
    byte[] text = spell(node, new HashMap<>(), new StringBuilder()).toString().getBytes(UTF_8);
    String id = HexFormat.of().toHexDigits(Bytes.hash(text, 0, text.length));
    node.id = id;
    SortedMap<String, String> parts = new TreeMap<>();
    node.parts.forEach((name, part) -> parts.put(name, file(part)));
    shapes.putIfAbsent(id, new Shape(node.kind, node.type, parts, node.names));
    return id;
  }

  private static StringBuilder spell(Node node, Map<Node, Integer> met, StringBuilder out) {
    Integer earlier = met.putIfAbsent(node, met.size());
    if (earlier != null) {
      return out.append('#').append(earlier).append(' ');
    }
    out.append(node.kind).append(' ').append(node.type).append('(');
    node.names.forEach(name -> out.append(name.length()).append('=').append(name));
    node.parts.forEach(
        (name, part) -> spell(part, met, out.append(name.length()).append(':').append(name)));
    return out.append(')');
  }
}
