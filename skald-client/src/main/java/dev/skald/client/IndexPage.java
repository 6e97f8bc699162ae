package dev.skald.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/**
 * Some of what an index has under the values that were asked for. It may be short or empty before
 * the end.
 *
 * @param found each object's state by its key, or each saga's status by its id, in the index's
 *     order
 * @param next the cursor of the next page, unless this is the last
 */
public record IndexPage<T>(SequencedMap<String, T> found, Optional<String> next) {
  /** The cursor of the first page. */
  public static final String FIRST = "";

  static <T> IndexPage<T> read(
      JsonNode rows, JsonNode next, String keyField, Function<JsonNode, T> reader) {
    SequencedMap<String, T> found = new LinkedHashMap<>();
    rows.forEach(row -> found.put(row.path(keyField).asString(), reader.apply(row)));
    return new IndexPage<>(Collections.unmodifiableSequencedMap(found), next.stringValueOpt());
  }
}
