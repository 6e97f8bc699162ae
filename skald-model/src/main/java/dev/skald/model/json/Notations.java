package dev.skald.model.json;

import static java.util.Objects.requireNonNullElse;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads sizes, spans and times as people write them. Nothing is rounded. */
public final class Notations {
  private static final Pattern QUANTITY =
      Pattern.compile("\\G(\\d{1,9}(?:\\.\\d{1,9})?) ?([a-z]+) ?");
  private static final Pattern SPACED_TIME = Pattern.compile("^(\\d{4}-\\d\\d-\\d\\d) (?=\\d\\d:)");
  private static final Pattern SHORT_OFFSET =
      Pattern.compile("([-\\d]+T[\\d:.]+[+-]\\d\\d)(\\d\\d)?");
  private static final Pattern EPOCH_MILLIS = Pattern.compile("0|-?\\d{11,19}");
  private static final Pattern MONTHS = Pattern.compile("M(?![sS])");

  /** A bare G or M is left out: the JVM takes it as binary, and Kubernetes as decimal. */
  private static final Map<String, Long> BYTES =
      Map.of(
          "mi", 1L << 20,
          "mib", 1L << 20,
          "gi", 1L << 30,
          "gib", 1L << 30,
          "mb", 1_000_000L,
          "gb", 1_000_000_000L);

  private static final Map<String, Long> MILLIS =
      Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private Notations() {}

  /** Of a size such as {@code 2Gi} or {@code 1.5GiB}. Empty unless it is a whole number. */
  public static OptionalLong bytes(String text) {
    return sum(text, BYTES);
  }

  /** Of a span such as {@code 1h30m} or {@code 1.5s}. An {@code M} could mean months. */
  public static OptionalLong millis(String text) {
    return MONTHS.matcher(text).find() ? OptionalLong.empty() : sum(text, MILLIS);
  }

  /**
   * RFC 3339 allows a space between a date and its time, where ISO 8601 has a {@code T}. An offset
   * gets its colon, which {@code date +%z} leaves out, and its minutes, which PostgreSQL may.
   */
  public static String isoTime(String text) {
    String iso = text.indexOf(' ') < 0 ? text : SPACED_TIME.matcher(text).replaceFirst("$1T");
    if (iso.endsWith("Z")) {
      return iso;
    }
    Matcher offset = SHORT_OFFSET.matcher(iso);
    return offset.matches()
        ? offset.group(1) + ":" + requireNonNullElse(offset.group(2), "00")
        : iso;
  }

  /**
   * Whether a search's bound is in epoch milliseconds. A shorter number would be in early 1970, and
   * is far more likely a year, a date without its hyphens, or seconds.
   */
  public static boolean isEpochMillis(String text) {
    return EPOCH_MILLIS.matcher(text).matches();
  }

  /** Each part must have a smaller unit than the one before it. */
  private static OptionalLong sum(String text, Map<String, Long> units) {
    String all = text.strip().toLowerCase(Locale.ROOT);
    Matcher part = QUANTITY.matcher(all);
    BigDecimal total = BigDecimal.ZERO;
    long lastUnit = Long.MAX_VALUE;
    while (part.find()) {
      Long unit = units.get(part.group(2));
      if (unit == null || unit >= lastUnit) {
        break;
      }
      lastUnit = unit;
      total = total.add(new BigDecimal(part.group(1)).multiply(BigDecimal.valueOf(unit)));
      if (part.end() == all.length() && total.stripTrailingZeros().scale() <= 0) {
        return OptionalLong.of(total.longValueExact());
      }
    }
    return OptionalLong.empty();
  }
}
