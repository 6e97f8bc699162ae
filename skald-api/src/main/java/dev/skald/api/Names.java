package dev.skald.api;

import java.time.Duration;
import java.util.regex.Pattern;

/** The rule for names that are stored and that appear in URLs. */
final class Names {
  private static final Pattern VALID = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,63}");

  private Names() {}

  static void check(String what, String name) {
    if (!VALID.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "The %s name \"%s\" must be a letter, then up to 63 letters, digits, - or _"
              .formatted(what, name));
    }
  }

  static void checkPositive(String what, Duration duration) {
    if (duration.compareTo(Duration.ofMillis(1)) < 0 || duration.toDays() > 36_500) {
      throw new IllegalArgumentException(what + " must be from 1 ms to 100 years, not " + duration);
    }
  }
}
