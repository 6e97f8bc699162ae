package dev.skald.api;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Reads the {@code Retry-After} header (RFC 9110, section 10.2.3). */
final class RetryAfter {
  private static final BigInteger MOST_SECONDS = BigInteger.valueOf(Integer.MAX_VALUE);

  /** The usual form of an HTTP date, and the two obsolete ones that a client must still accept. */
  private static final List<DateTimeFormatter> DATES =
      List.of(
          DateTimeFormatter.RFC_1123_DATE_TIME,
          inUtc("EEEE, dd-MMM-yy HH:mm:ss 'GMT'"),
          inUtc("EEE MMM ppd HH:mm:ss yyyy"));

  private RetryAfter() {}

  /** The wait that the answer asks for, or zero. */
  static Duration of(Http.Response answer) {
    String value = answer.header("Retry-After").orElse("").strip();
    if (value.matches("\\d{1,30}")) {
      return Duration.ofSeconds(new BigInteger(value).min(MOST_SECONDS).longValue());
    }
    // Counting from the answer's own date leaves out the difference between the two clocks.
    return date(value)
        .map(
            until ->
                Duration.between(
                    answer.header("Date").flatMap(RetryAfter::date).orElseGet(Instant::now), until))
        .filter(Duration::isPositive)
        .orElse(Duration.ZERO);
  }

  private static Optional<Instant> date(String text) {
    for (int i = 0; i < DATES.size() && !text.isEmpty(); i++) {
      try {
        return Optional.of(DATES.get(i).parse(text, Instant::from));
      } catch (DateTimeParseException otherForm) {
        // The next form may fit.
      }
    }
    return Optional.empty();
  }

  private static DateTimeFormatter inUtc(String pattern) {
    return DateTimeFormatter.ofPattern(pattern, Locale.ENGLISH).withZone(ZoneOffset.UTC);
  }
}
