package dev.skald.kafka;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.kafka.ConnectJson.Step;
import dev.skald.kafka.ConnectJson.TimeForm;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The types of a sink's messages' fields, from the OpenAPI description, read at first need. */
final class DeclaredFields {
  /** Skald has been asked for the description, and has yet to give it. */
  static final class NotYet extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Transport transport;
  private final String type;
  private @Nullable CompletableFuture<JsonNode> description;

  DeclaredFields(Transport transport, String type) {
    this.transport = transport;
    this.type = type;
  }

  /**
   * A time stays Connect's number unless its field is known to take only text or seconds, so a gap
   * in the description never changes a value that the application would have taken.
   *
   * @param handler empty for a saga's input
   */
  TimeForm formAt(String handler, List<Step> path) {
    JsonNode routes = description().path("paths");
    JsonNode operation =
        handler.isEmpty()
            ? routes.path("/v1/sagas/" + type + "/{id}").path("put")
            : routes.path("/v1/objects/" + type + "/{key}/" + handler).path("post");
    List<TimeForm> forms =
        forms(operation.at("/requestBody/content/application~1json/schema"), path)
            .distinct()
            .toList();
    return forms.size() == 1 ? forms.getFirst() : TimeForm.NUMBER;
  }

  /** There are several if no tag chooses among a type's variants, and none for an unknown field. */
  private Stream<TimeForm> forms(JsonNode schema, List<Step> path) {
    if (schema.has("$ref")) {
      return forms(description().at(schema.path("$ref").asString().substring(1)), path);
    } else if (schema.has("x-form")) {
      return forms(schema.path("x-form"), path);
    } else if (schema.has("anyOf")) {
      return forms(schema.path("anyOf").path(0), path); // The other is null.
    } else if (path.isEmpty()) {
      return Stream.of(formOf(schema));
    }
    Step step = path.getFirst();
    JsonNode variants = schema.path("x-variants");
    if (variants.isObject()) {
      String tag = String.valueOf(step.sibling(schema.path("x-tag").asString("")));
      return variants.has(tag)
          ? forms(variants.path(tag), path)
          : variants.valueStream().flatMap(variant -> forms(variant, path));
    }
    List<Step> rest = path.subList(1, path.size());
    JsonNode fields = schema.path(schema.has("properties") ? "properties" : "x-fields");
    if (fields.isObject()) {
      return fields.has(step.name()) ? forms(fields.path(step.name()), rest) : Stream.empty();
    }
    return forms(schema.path(schema.has("items") ? "items" : "additionalProperties"), rest);
  }

  private static TimeForm formOf(JsonNode schema) {
    if (schema.path("type").asString("").equals("string")) {
      return TimeForm.TEXT;
    }
    return switch (schema.path("format").asString("")) {
      case "unixtime" -> TimeForm.SECONDS;
      case "unixtime-millis" -> TimeForm.MILLIS;
      default -> TimeForm.NUMBER;
    };
  }

  private JsonNode description() {
    if (description == null) {
      description = transport.send(HttpCall.of("GET", "v1", "openapi.json"));
    }
    if (!description.isDone()) {
      throw new NotYet();
    } else if (!description.isCompletedExceptionally()) {
      return description.resultNow();
    }
    Throwable failure = description.exceptionNow();
    if (!Outcome.of(new ExecutionException(failure)).passing()) {
      throw new ConnectException("Skald did not say how it takes a record's times", failure);
    }
    description = null;
    throw new NotYet();
  }
}
