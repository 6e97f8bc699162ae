package dev.skald.client;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * Part of an object's or a saga's journal, newest first.
 *
 * @param next the cursor of the older entries, if there are any
 */
public record JournalPage(List<Entry> entries, Optional<String> next) {
  /** The cursor of the newest entries. */
  public static final String NEWEST = "";

  /** One turn. {@code key} is its idempotency key. What an entry lacks is empty, or missing. */
  public record Entry(
      long number,
      Instant time,
      String sender,
      String message,
      String key,
      JsonNode body,
      String outcome,
      JsonNode result,
      String reason) {}

  static JournalPage read(JsonNode entries, JsonNode next) {
    return new JournalPage(
        entries.valueStream().map(JournalPage::entry).toList(),
        next.stringValueOpt().filter(cursor -> !cursor.isEmpty()));
  }

  static Entry entry(JsonNode json) {
    return new Entry(
        json.path("number").asLong(),
        Instant.ofEpochMilli(json.path("time").asLong()),
        json.path("sender").asString(""),
        json.path("message").asString(""),
        json.path("key").asString(""),
        json.path("body"),
        json.path("outcome").asString(""),
        json.path("result"),
        json.path("reason").asString(""));
  }
}
