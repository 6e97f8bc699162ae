package dev.skald.model.catalog;

import static java.util.Objects.requireNonNull;

import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import dev.skald.model.json.RecordField;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/** Tells whether the JSON of an answer could have been written for a type. */
final class Resemblance {
  private Resemblance() {}

  /** Whether it, or anything in it, could be a value of that type. */
  static boolean holds(JsonNode json, JavaType type) {
    return holds(json, type, type);
  }

  /** The same for a migration's old type, which need not repeat the annotations of {@code now}. */
  static boolean holds(JsonNode json, JavaType type, JavaType now) {
    return fits(json, type, now) || json.valueStream().anyMatch(part -> holds(part, type, now));
  }

  private static boolean isBlank(JsonNode json) {
    return json.isNull() || (json.isContainer() && json.isEmpty());
  }

  private static boolean fits(JsonNode json, JavaType type, JavaType now) {
    if (isBlank(json)) {
      return false;
    }
    try {
      JsonNode read = shown(AnswerJson.valueWithZeroes(json, type));
      return read.getNodeType() == json.getNodeType() && hasFieldsOf(json, read);
    } catch (IllegalStateException unread) {
      // A customized record need not read its own answers, so only names can rule it out.
      return (AnswerTypes.UNMIGRATED.hashOf(type) != 0 || AnswerTypes.UNMIGRATED.hashOf(now) != 0)
          && namesOnlyFieldsOf(json, type);
    }
  }

  private static boolean namesOnlyFieldsOf(JsonNode json, JavaType type) {
    return json.isObject()
        && type.isRecordType()
        && Stream.concat(RecordField.of(type).stream(), RecordField.derivedOf(type).stream())
            .map(RecordField::name)
            .toList()
            .containsAll(json.propertyNames());
  }

  static JsonNode shown(Object value) {
    return requireNonNull(AnswerJson.tree(Json.writeAnswer(value)));
  }

  static boolean hasFieldsOf(JsonNode given, JsonNode read) {
    return given.isArray()
        ? IntStream.range(0, given.size()).allMatch(i -> hasFieldsOf(given.get(i), read.path(i)))
        : given.properties().stream()
            .allMatch(
                field ->
                    read.has(field.getKey())
                        && hasFieldsOf(field.getValue(), read.get(field.getKey())));
  }
}
