package dev.skald.cli.remote;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** Makes values fit for a terminal. */
public final class Text {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private Text() {}

  /**
   * Writes as JSON escapes the characters that would move the cursor, start an escape sequence,
   * reorder the line or hide. Compact JSON stays the same JSON.
   */
  public static String inert(String text) {
    StringBuilder out = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            c -> {
              switch (Character.getType(c)) {
                case Character.CONTROL,
                    Character.FORMAT,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR,
                    Character.SURROGATE -> {
                  for (char unit : Character.toChars(c)) {
                    out.append("\\u%04x".formatted((int) unit));
                  }
                }
                default -> out.appendCodePoint(c);
              }
            });
    return out.toString();
  }

  /** A string as it is, nothing for null or missing, and anything else as JSON. */
  public static String of(JsonNode value) {
    return value.isContainer() ? value.toString() : value.isNull() ? "" : value.asString("");
  }

  /** Like {@link #of}, but cut to fit a table. */
  public static String brief(JsonNode value) {
    String text = of(value);
    return text.codePointCount(0, text.length()) <= 60
        ? text
        : text.substring(0, text.offsetByCodePoints(0, 57)) + "...";
  }

  public static String time(JsonNode epochMillis) {
    return epochMillis.isMissingNode()
        ? ""
        : TIME.format(Instant.ofEpochMilli(epochMillis.asLong()));
  }

  public static String age(JsonNode epochMillis) {
    return duration(System.currentTimeMillis() - epochMillis.asLong());
  }

  /** Such as {@code 42s} or {@code 3h}. */
  public static String duration(long millis) {
    Duration age = Duration.ofMillis(millis);
    if (age.toMinutes() < 2) {
      return Math.max(0, age.toSeconds()) + "s";
    }
    return age.toHours() < 2
        ? age.toMinutes() + "m"
        : age.toDays() < 2 ? age.toHours() + "h" : age.toDays() + "d";
  }
}
