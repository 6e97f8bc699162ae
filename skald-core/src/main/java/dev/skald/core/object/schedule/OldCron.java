package dev.skald.core.object.schedule;

import java.util.Locale;

/**
 * In format 1, either day field was enough unless one was a star, alone or with a step of 1. The
 * name of Sunday stood for 7, but open-ended steps from 7 began at 0.
 */
final class OldCron {
  /** The kind of recurrence under which it was stored. */
  static final int KIND = 2;

  private OldCron() {}

  /** The expression that means now what {@code text} meant then. */
  static String rewrite(String text) {
    String[] fields = text.strip().toLowerCase(Locale.ROOT).split("\\s+", -1);
    if (fields.length != 5) {
      return text;
    }
    String day = fields[2].equals("*/1") ? "*" : fields[2];
    String weekday = fields[4].equals("*/1") ? "*" : fields[4].replace("sun", "7");
    weekday = weekday.replaceAll("(?<=^|,)\\+?0*7/", "0/");
    boolean either = !day.equals("*") && !weekday.equals("*");
    fields[2] = either ? day.replace("*", "1-31") : day;
    fields[4] = either ? weekday.replace("*", "0-7") : weekday;
    return String.join(" ", fields);
  }
}
