package dev.skald.model.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.DecimalNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** For Jackson's trees, which are stored as the plain values that they stand for. */
final class TreeCoder extends Coder {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private final Class<?> declared;

  TreeCoder(Class<?> declared) {
    this.declared = declared;
  }

  @Override
  void writePresent(ValueWriter out, Object value) {
    JsonNode tree = (JsonNode) value;
    if (tree.isNull()) {
      out.u8(Marker.PRESENT);
    }
    RawCoder.ANY.write(out, plain(tree, 0));
  }

  private static @Nullable Object plain(JsonNode tree, int depth) {
    if (depth > ValueWriter.MAX_DEPTH) {
      throw new Fault("can't be stored: it is nested too deeply");
    }
    return switch (tree.getNodeType()) {
      case NULL -> null;
      case BOOLEAN -> tree.booleanValue();
      case NUMBER -> tree.numberValue();
      case STRING -> tree.stringValue();
      case ARRAY -> tree.valueStream().map(item -> plain(item, depth + 1)).toList();
      case OBJECT -> {
        Map<String, @Nullable Object> map = new LinkedHashMap<>();
        tree.forEachEntry((name, member) -> map.put(name, plain(member, depth + 1)));
        yield map;
      }
      case BINARY, MISSING, POJO ->
          throw new Fault("can't be stored: a " + tree.getClass().getSimpleName() + " is not JSON");
    };
  }

  @Override
  Object readPresent(ValueReader in) {
    return declared.cast(tree(RawCoder.ANY.readPresent(in)));
  }

  @Override
  Object readMarked(int marker, ValueReader in) {
    return declared.cast(tree(RawCoder.ANY.readMarked(marker, in)));
  }

  private static JsonNode tree(@Nullable Object plain) {
    return switch (plain) {
      case null -> NODES.nullNode();
      case Boolean flag -> NODES.booleanNode(flag);
      case String text -> NODES.stringNode(text);
      case Short number -> NODES.numberNode(number);
      case Long number -> NODES.numberNode(number);
      case Float number -> NODES.numberNode(number);
      case Double number -> NODES.numberNode(number);
      case BigInteger number -> NODES.numberNode(number);
      case BigDecimal number -> DecimalNode.valueOf(number);
      case Number number -> NODES.numberNode(number.intValue());
      case List<?> items -> {
        ArrayNode array = NODES.arrayNode();
        items.forEach(item -> array.add(tree(item)));
        yield array;
      }
      default -> {
        ObjectNode object = NODES.objectNode();
        ((Map<?, ?>) plain).forEach((name, member) -> object.set((String) name, tree(member)));
        yield object;
      }
    };
  }
}
