package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Reads a node's answers. One answer carries the values of many objects, so no value may spoil it:
 * the limits on clients' bodies don't apply, and what a tree can't hold is kept as raw JSON.
 */
public final class AnswerJson {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Twice what a node writes, which leaves room for the page around a value. */
  private static final int MAX_DEPTH = 1000;

  private static final JsonFactory PARSERS =
      new Parsers(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(MAX_DEPTH)
                      .maxNameLength(Json.MAX_BYTES)
                      .maxNumberLength(Json.MAX_BYTES)
                      .build())
              .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER));

  private static final JsonMapper VALUES =
      AbsentFields.addTo(JsonMappers.exact(PARSERS))
          .addModule(ExactValues.module())
          .addModule(CompositeKeys.module())
          .build();

  private final String text;
  private final JsonParser parser;

  private AnswerJson(String text, JsonParser parser) {
    this.text = text;
    this.parser = parser;
  }

  /** Null unless {@code body} is one JSON value. */
  public static @Nullable JsonNode tree(byte[] body) {
    String text = new String(body, UTF_8);
    try (JsonParser parser = PARSERS.createParser(ObjectReadContext.empty(), text)) {
      if (parser.nextToken() == null) {
        return null;
      }
      JsonNode tree = new AnswerJson(text, parser).node();
      return parser.nextToken() == null ? tree : null;
    } catch (JacksonException notJson) {
      return null;
    }
  }

  /**
   * Reads a value of this build's own, without a hash of its type. {@link AnswerTypes} reads any.
   *
   * @throws IllegalStateException if it is in another form
   * @throws IllegalArgumentException if {@link ReadableTypes} refuses its type
   */
  @SuppressWarnings("TypeParameterUnusedInFormals") // The caller's signature ties T to the type.
  public static <T> T value(JsonNode json, Type type) {
    return value(json, type, AnswerTypes.UNMIGRATED.covered(type));
  }

  @SuppressWarnings({"TypeParameterUnusedInFormals", "unchecked"})
  static <T> T value(JsonNode json, Type type, Set<Class<?>> covered) {
    JavaType full = Json.type(type);
    Object plain =
        full.hasGenericTypes()
            ? null
            : PlainReader.FROM_NODES.read(Json.plainType(full.getRawClass()), json);
    return (T) (plain != null ? plain : bind(json, full, covered));
  }

  static Object bind(JsonNode json, JavaType type, Set<Class<?>> covered) {
    ReadableTypes.require(type);
    // From a tree, a float would be rounded twice, by way of a double.
    String text = Json.mapper().writeValueAsString(json);
    ObjectReader reader = VALUES.readerFor(type).withAttribute(AbsentFields.COVERED, covered);
    try {
      return Json.reading(() -> reader.readValue(text));
    } catch (BadJsonException other) {
      throw unreadable(String.valueOf(other.getMessage()), other);
    }
  }

  static JsonParser parser(byte[] json) {
    return PARSERS.createParser(ObjectReadContext.empty(), json);
  }

  static IllegalStateException unreadable(String why, @Nullable Throwable cause) {
    return new IllegalStateException(
        "The request succeeded, but this build can't read its answer. " + why, cause);
  }

  private JsonNode node() {
    return switch (parser.currentToken()) {
      case START_OBJECT -> object();
      case START_ARRAY -> array();
      case VALUE_STRING -> NODES.stringNode(parser.getString());
      case VALUE_NUMBER_INT -> integer();
      case VALUE_NUMBER_FLOAT -> fraction();
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      default -> NODES.nullNode();
    };
  }

  /** Two of a map's keys can read the same, once half a surrogate pair in each is replaced. */
  private JsonNode object() {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    ObjectNode object = NODES.objectNode();
    boolean repeatsAName = false;
    for (String name; (name = parser.nextName()) != null; ) {
      parser.nextToken();
      repeatsAName |= object.replace(name, node()) != null;
    }
    return repeatsAName
        ? raw(text.substring(start, (int) parser.currentLocation().getCharOffset()))
        : object;
  }

  private JsonNode array() {
    ArrayNode array = NODES.arrayNode();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      array.add(node());
    }
    return array;
  }

  private JsonNode integer() {
    return switch (parser.getNumberType()) {
      case INT -> NODES.numberNode(parser.getIntValue());
      case LONG -> NODES.numberNode(parser.getLongValue());
      default -> NODES.numberNode(parser.getBigIntegerValue());
    };
  }

  /** A fraction keeps its digits, and a zero its sign, which a BigDecimal would drop. */
  private JsonNode fraction() {
    String digits = parser.getString();
    try {
      BigDecimal exact = parser.getDecimalValue();
      return exact.signum() == 0 && digits.startsWith("-")
          ? NODES.numberNode(-0.0)
          : NODES.numberNode(exact);
    } catch (NumberFormatException | JacksonException hugeExponent) {
      return raw(digits);
    }
  }

  private static JsonNode raw(String json) {
    return NODES.rawValueNode(new RawValue(json));
  }
}
