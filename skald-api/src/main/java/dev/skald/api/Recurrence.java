package dev.skald.api;

import java.time.Duration;
import java.time.ZoneId;

/** When a repeating schedule falls due. Every occurrence fires once and in order, however late. */
public sealed interface Recurrence {
  /**
   * At a fixed rate, counted from when the schedule is set. The period is in whole milliseconds.
   */
  static Recurrence every(Duration period) {
    return new Every(period);
  }

  /**
   * By the five time fields of crontab(5), or a nickname such as {@code @daily}. A local time that
   * daylight saving skips fires later by the length of the gap. One that it repeats fires the first
   * time only, unless the schedule runs hourly or more than twice an hour. A range such as {@code
   * 0~30} picks one value at random, and keeps it if the same cron is set again.
   */
  static Recurrence cron(String expression, ZoneId zone) {
    return new Cron(expression, zone);
  }

  /** See {@link #every}. */
  record Every(Duration period) implements Recurrence {
    public Every {
      Names.checkPositive("A period", period);
    }
  }

  /** See {@link #cron}. */
  record Cron(String expression, ZoneId zone) implements Recurrence {
    private static final int MAX_LENGTH = 256;

    public Cron {
      if (expression.length() > MAX_LENGTH) {
        throw new IllegalArgumentException(
            "A cron expression may have up to " + MAX_LENGTH + " characters");
      }
    }
  }
}
