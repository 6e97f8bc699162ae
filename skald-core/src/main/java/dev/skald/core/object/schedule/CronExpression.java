package dev.skald.core.object.schedule;

import static java.util.stream.Collectors.joining;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The five time fields of crontab(5), each as a set of bits. It knows local times only.
 *
 * @param eitherDay whether a day that matches only one of the two day fields is enough
 */
record CronExpression(
    long minutes, long hours, long days, long months, long weekdays, boolean eitherDay) {
  private record Field(String name, int min, int max, List<String> names) {}

  private static final Field WEEKDAY =
      new Field("day of week", 0, 7, List.of("sun", "mon", "tue", "wed", "thu", "fri", "sat"));
  private static final List<Field> FIELDS =
      List.of(
          new Field("minute", 0, 59, List.of()),
          new Field("hour", 0, 23, List.of()),
          new Field("day of month", 1, 31, List.of()),
          new Field(
              "month",
              1,
              12,
              List.of("jan feb mar apr may jun jul aug sep oct nov dec".split(" "))),
          WEEKDAY);

  private static final Map<String, String> NICKNAMES =
      Map.of(
          "@yearly", "0 0 1 1 *",
          "@annually", "0 0 1 1 *",
          "@monthly", "0 0 1 * *",
          "@weekly", "0 0 * * 0",
          "@daily", "0 0 * * *",
          "@midnight", "0 0 * * *",
          "@hourly", "0 * * * *");

  private static final String VALUE = "(\\+?[0-9]{1,9}|[a-z]+)";
  private static final Pattern ITEM =
      Pattern.compile("(?:\\*|(?=/)|" + VALUE + "(?:-" + VALUE + ")?)(?:/([0-9]{1,9}))?");
  private static final Pattern RANDOM =
      Pattern.compile(VALUE + "?~" + VALUE + "?(?:/([0-9]{1,9}))?");

  /** 29 February falls on a given day of the week at least this often. */
  private static final int LONGEST_WAIT_YEARS = 40;

  /** Throws InvalidRecurrenceException, naming the field, if the text is not valid. */
  static CronExpression parse(String text) {
    String[] fields = fields(text);
    long[] bits = new long[fields.length];
    for (int i = 0; i < fields.length; i++) {
      for (String item : fields[i].split(",", -1)) {
        bits[i] |= bitsOf(item, FIELDS.get(i));
      }
    }
    long weekdays = bits[4] | (bits[4] >>> 7); // Both 0 and 7 are Sunday.
    boolean eitherDay = !fields[2].startsWith("*") && !fields[4].startsWith("*");
    return new CronExpression(bits[0], bits[1], bits[2], bits[3], weekdays, eitherDay);
  }

  /**
   * Replaces each random range, such as {@code 0~30}, with a value that {@code pick} chooses. With
   * a step, as in {@code 0~30/10}, it chooses where the steps begin.
   */
  static String withChoicesMade(String text, IntBinaryOperator pick) {
    String[] fields = fields(text);
    for (int i = 0; i < fields.length; i++) {
      Field field = FIELDS.get(i);
      fields[i] =
          Stream.of(fields[i].split(",", -1))
              .map(item -> choose(item, field, pick))
              .collect(joining(","));
    }
    return String.join(" ", fields);
  }

  private static String choose(String item, Field field, IntBinaryOperator pick) {
    Matcher range = RANDOM.matcher(item);
    if (!range.matches()) {
      return item;
    }
    int low = valueOf(range.group(1), field, field.min);
    int high = endOf(range.group(2), field, low, field.max);
    if (range.group(3) == null) {
      return Integer.toString(pick.applyAsInt(low, high));
    }
    int step = Integer.parseInt(range.group(3));
    if (step == 0) {
      throw invalid(field, item);
    }
    return pick.applyAsInt(low, Math.min(high, low + step - 1)) + "-" + high + "/" + step;
  }

  private static String[] fields(String text) {
    String plain = text.strip().toLowerCase(Locale.ROOT);
    String[] fields = NICKNAMES.getOrDefault(plain, plain).split("\\s+", -1);
    if (fields.length != FIELDS.size()) {
      throw new InvalidRecurrenceException(
          "A cron expression has five fields (minute, hour, day of month, month, day of week), or"
              + " is one of @hourly, @daily, @weekly, @monthly and @yearly, unlike \""
              + text
              + "\"");
    }
    return fields;
  }

  private static long bitsOf(String item, Field field) {
    Matcher parts = ITEM.matcher(item);
    int step = !parts.matches() ? 0 : parts.group(3) == null ? 1 : Integer.parseInt(parts.group(3));
    if (step == 0) {
      throw invalid(field, item);
    }
    boolean single = parts.group(1) != null && parts.group(3) == null;
    int low = valueOf(parts.group(1), field, field.min);
    int high = endOf(parts.group(2), field, low, single ? low : field.max);
    long bits = 0;
    for (int value = low; value <= high; value += step) {
      bits |= 1L << value;
    }
    return bits;
  }

  private static int endOf(@Nullable String text, Field field, int low, int otherwise) {
    int high = valueOf(text, field, otherwise);
    if (field.equals(WEEKDAY) && high == 0 && low > 0) {
      return 7; // As in "fri-sun".
    }
    if (high < low) {
      throw invalid(field, low + "-" + high);
    }
    return high;
  }

  private static int valueOf(@Nullable String text, Field field, int otherwise) {
    if (text == null) {
      return otherwise;
    }
    int value =
        !Character.isLetter(text.charAt(0))
            ? Integer.parseInt(text)
            : field.min + field.names.indexOf(text);
    if (value < field.min || value > field.max) {
      throw invalid(field, text);
    }
    return value;
  }

  private static InvalidRecurrenceException invalid(Field field, String text) {
    return new InvalidRecurrenceException(
        "\"%s\" is not valid in a cron expression's %s, which goes from %s to %s"
            .formatted(text, field.name, field.min, field.max));
  }

  /** The first local time after {@code after} that matches, or null if none ever does. */
  @Nullable LocalDateTime next(LocalDateTime after) {
    LocalDateTime time = after.truncatedTo(ChronoUnit.MINUTES).plusMinutes(1);
    while (time.getYear() <= after.getYear() + LONGEST_WAIT_YEARS) {
      LocalDate date = time.toLocalDate();
      if (!has(months, date.getMonthValue())) {
        time = date.withDayOfMonth(1).plusMonths(1).atStartOfDay();
      } else if (!matches(date)) {
        time = date.plusDays(1).atStartOfDay();
      } else if (!has(hours, time.getHour()) || minutes >>> time.getMinute() == 0) {
        time = time.withMinute(0).plusHours(1);
      } else {
        return time.plusMinutes(Long.numberOfTrailingZeros(minutes >>> time.getMinute()));
      }
    }
    return null;
  }

  private boolean matches(LocalDate date) {
    boolean day = has(days, date.getDayOfMonth());
    boolean weekday = has(weekdays, date.getDayOfWeek().getValue() % 7);
    return eitherDay ? day || weekday : day && weekday;
  }

  /** Whether it keeps a rhythm through that hour, as opposed to naming a time or two of the day. */
  boolean isFrequentAt(int hour) {
    return Long.bitCount(minutes) > 2
        || (has(hours, (hour + 23) % 24) && has(hours, (hour + 1) % 24));
  }

  private static boolean has(long bits, int value) {
    return ((bits >>> value) & 1) != 0;
  }
}
