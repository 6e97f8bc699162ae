package dev.skald.core.openapi;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Makes up a value that fits a schema from {@link Schemas}. */
final class Examples {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private static final Map<String, String> TEXT_BY_FORMAT =
      Map.of(
          "byte", "AA==",
          "date-time", "2030-01-31T09:00:00Z",
          "date-time-zoned", "2030-01-31T09:00:00+09:00[Asia/Tokyo]",
          "date-time-local", "2030-01-31T09:00:00",
          "date", "2030-01-31",
          "time-local", "09:00:00",
          "duration", "PT1H",
          "time-zone", "UTC",
          "uuid", "00000000-0000-4000-8000-000000000000",
          "uri-reference", "https://example.com/");

  private final JsonNode components;

  /** The records being filled in. A collection of one of them is left empty. */
  private final Set<String> open = new HashSet<>();

  Examples(JsonNode components) {
    this.components = components;
  }

  JsonNode of(JsonNode schema) {
    if (schema.has("$ref")) {
      return record(schema.path("$ref").asString());
    } else if (schema.has("enum")) {
      return schema.path("enum").isEmpty() ? NODES.nullNode() : schema.path("enum").path(0);
    } else if (schema.has("anyOf")) {
      return of(schema.path("anyOf").path(0));
    }
    return switch (schema.path("type").asString("object")) {
      case "boolean" -> NODES.booleanNode(true);
      case "integer", "number" -> NODES.numberNode(1);
      case "string" ->
          NODES.stringNode(TEXT_BY_FORMAT.getOrDefault(schema.path("format").asString(""), "a"));
      case "array" -> {
        JsonNode item = of(schema.path("items"));
        yield item.isNull() ? NODES.arrayNode() : NODES.arrayNode().add(item);
      }
      case "null" -> NODES.nullNode();
      default -> fields(schema);
    };
  }

  private JsonNode record(String reference) {
    if (!open.add(reference)) {
      return NODES.nullNode();
    }
    JsonNode example = fields(components.path(reference.substring(Schemas.PREFIX.length())));
    open.remove(reference);
    return example;
  }

  private JsonNode fields(JsonNode schema) {
    ObjectNode example = NODES.objectNode();
    for (JsonNode name : schema.path("required")) {
      example.set(name.asString(), of(schema.path("properties").path(name.asString())));
    }
    return example;
  }
}
