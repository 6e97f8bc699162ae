package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A value in stored JSON, with the marks that follow it. */
final class JsonSpan {
  /** Empty unless it is an object. */
  final Map<String, JsonSpan> fields;

  /** Empty unless it is an array. */
  final List<JsonSpan> items;

  /** How many objects had ended before this one did, or -1 for any other value. */
  final int object;

  private final byte[] json;
  private final int start;
  private final int end;
  private final JsonToken first;

  /** Leaves the parser at the token after the value. */
  private JsonSpan(byte[] json, JsonParser parser, int[] ended) {
    this.json = json;
    first = parser.currentToken();
    start = offset(parser);
    fields = first == JsonToken.START_OBJECT ? new LinkedHashMap<>() : Map.of();
    items = first == JsonToken.START_ARRAY ? new ArrayList<>() : List.of();
    if (first.isStructStart()) {
      parser.nextToken();
      while (!parser.currentToken().isStructEnd()) {
        if (first == JsonToken.START_OBJECT) {
          String name = parser.currentName();
          parser.nextToken();
          fields.put(name, new JsonSpan(json, parser, ended));
        } else {
          items.add(new JsonSpan(json, parser, ended));
        }
      }
    }
    object = first == JsonToken.START_OBJECT ? ended[0]++ : -1;
    int next = parser.nextToken() == null ? json.length : offset(parser);
    end = json[next - 1] == ',' ? next - 1 : next;
  }

  static JsonSpan of(byte[] json) {
    return Json.reading(
        () -> {
          try (JsonParser parser = Mappers.STORE.createParser(json)) {
            parser.nextToken();
            return new JsonSpan(json, parser, new int[1]);
          }
        });
  }

  private static int offset(JsonParser parser) {
    return (int) parser.currentTokenLocation().getByteOffset();
  }

  String text() {
    return new String(json, start, end - start, UTF_8);
  }

  boolean isDerived() {
    return json[end - 1] == DerivedFields.MARK;
  }

  boolean isScalar() {
    return first.isScalarValue();
  }

  /** How many objects it is or holds. */
  static int objectsIn(JsonSpan span) {
    return (span.object < 0 ? 0 : 1)
        + span.fields.values().stream().mapToInt(JsonSpan::objectsIn).sum()
        + span.items.stream().mapToInt(JsonSpan::objectsIn).sum();
  }
}
