package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/**
 * One shard's answer to a listing, cut into rows. Applications' values stay the text that they are,
 * so none can be changed, or be too much for a parser.
 *
 * @param rows each has the JSON of its fields, by name
 * @param next empty at the end of the list
 */
record ShardPage(List<Map<String, String>> rows, String next) {
  private static final JsonFactory PARSERS =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Json.MAX_BYTES)
                  .maxNameLength(Json.MAX_BYTES)
                  .maxNumberLength(Json.MAX_BYTES)
                  .build())
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .build();

  /** {@code field} names the array of rows. */
  static ShardPage read(byte[] body, String field) {
    String text = new String(body, UTF_8);
    List<Map<String, String>> rows = new ArrayList<>();
    String next = "";
    try (JsonParser parser = PARSERS.createParser(ObjectReadContext.empty(), text)) {
      parser.nextToken();
      for (String name; (name = parser.nextName()) != null; ) {
        JsonToken value = parser.nextToken();
        if (name.equals(field)) {
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            rows.add(readRow(parser, text));
          }
        } else if (name.equals("next") && value == JsonToken.VALUE_STRING) {
          next = parser.getString();
        } else {
          parser.skipChildren();
        }
      }
    }
    return new ShardPage(rows, next);
  }

  private static Map<String, String> readRow(JsonParser parser, String text) {
    Map<String, String> row = new LinkedHashMap<>();
    for (String name; (name = parser.nextName()) != null; ) {
      parser.nextToken();
      int from = (int) parser.currentTokenLocation().getCharOffset();
      parser.skipChildren();
      parser.finishToken();
      row.put(name, text.substring(from, (int) parser.currentLocation().getCharOffset()));
    }
    return row;
  }
}
