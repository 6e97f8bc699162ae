package dev.skald.kafka;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The types of a sink's messages' fields, from the OpenAPI description, read at first need. */
final class DeclaredFields {
  private final Transport transport;
  private final String type;
  private @Nullable JsonNode description;

  DeclaredFields(Transport transport, String type) {
    this.transport = transport;
    this.type = type;
  }

  /**
   * Whether a time there stays Connect's number. It does unless the field is known to take only
   * text, so a gap in the description never changes a value that the application would have taken.
   *
   * @param handler empty for a saga's input
   * @param path fields' names and maps' keys, with any name for a list's item
   */
  boolean isNumber(String handler, List<String> path) {
    JsonNode routes = description().path("paths");
    JsonNode operation =
        handler.isEmpty()
            ? routes.path("/v1/sagas/" + type + "/{id}").path("put")
            : routes.path("/v1/objects/" + type + "/{key}/" + handler).path("post");
    return !isText(operation.at("/requestBody/content/application~1json/schema"), path);
  }

  private boolean isText(JsonNode schema, List<String> path) {
    if (schema.has("$ref")) {
      return isText(description().at(schema.path("$ref").asString().substring(1)), path);
    } else if (schema.has("anyOf")) {
      return schema.path("anyOf").valueStream().anyMatch(choice -> isText(choice, path));
    } else if (path.isEmpty()) {
      return schema.path("type").asString("").equals("string");
    }
    JsonNode fields = schema.path(schema.has("properties") ? "properties" : "x-fields");
    JsonNode inner =
        fields.isObject()
            ? fields.path(path.getFirst())
            : schema.path(schema.has("items") ? "items" : "additionalProperties");
    return isText(inner, path.subList(1, path.size()));
  }

  private JsonNode description() {
    if (description == null) {
      try {
        description = transport.send(HttpCall.of("GET", "v1", "openapi.json")).join();
      } catch (CompletionException e) {
        throw new ConnectException("Skald did not say how it takes a record's times", e.getCause());
      }
    }
    return description;
  }
}
