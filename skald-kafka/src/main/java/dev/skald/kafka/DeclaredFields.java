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

/**
 * The types of a sink's messages' fields, from the OpenAPI description. It is read at first need,
 * and again for a field that it lacks, which a deploy may have added.
 */
final class DeclaredFields {
  /** Skald has been asked for the description, and has yet to give it. */
  static final class NotYet extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Transport transport;
  private final String type;
  private @Nullable CompletableFuture<JsonNode> description;

  /** Whether the description was asked for after the latest record came. */
  private boolean fresh;

  DeclaredFields(Transport transport, String type) {
    this.transport = transport;
    this.type = type;
  }

  /** Call it for each record as it comes. */
  void mayHaveChanged() {
    fresh = false;
  }

  /**
   * A time stays Connect's number if its field is known, and not to take only text or seconds. For
   * an unknown field it is text, which has no unit to mistake.
   *
   * @param handler empty for a saga's input
   */
  TimeForm formAt(String handler, List<Step> path) {
    JsonNode routes = description().path("paths");
    JsonNode operation =
        handler.isEmpty()
            ? routes.path("/v1/sagas/" + type + "/{id}").path("put")
            : routes.path("/v1/objects/" + type + "/{key}/" + handler).path("post");
    JsonNode schema = operation.at("/requestBody/content/application~1json/schema");
    List<TimeForm> forms =
        schema.isMissingNode() ? List.of() : forms(schema, path).distinct().toList();
    if (forms.isEmpty() && !fresh) {
      description = null;
      throw new NotYet();
    }
    return forms.isEmpty() ? TimeForm.TEXT : forms.size() == 1 ? forms.getFirst() : TimeForm.NUMBER;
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
      Object tag = step.sibling(schema.path("x-tag").asString(""));
      if (variants.has(String.valueOf(tag))) {
        return forms(variants.path(String.valueOf(tag)), path);
      }
      return tag != null && !fresh
          ? Stream.empty()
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
      fresh = true;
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
