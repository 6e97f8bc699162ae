package dev.skald.core.object.schedule;

import dev.skald.api.Recurrence;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.zone.ZoneRules;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Works out when a recurring schedule is next due. */
public final class Occurrences {
  /** The answer for a schedule with no more occurrences, such as 30 February. */
  public static final long NEVER = -1;

  private static final long DAY_MILLIS = 86_400_000;
  private static final int CACHED_EXPRESSIONS = 1024;
  private static final Map<String, CronExpression> PARSED = new ConcurrentHashMap<>();

  private Occurrences() {}

  /** The first occurrence after {@code time}, from which an interval counts. */
  public static long next(Recurrence recurrence, long time) {
    return switch (recurrence) {
      case Recurrence.Every every -> time + every.period().toMillis();
      case Recurrence.Cron cron -> nextCron(cron, time);
    };
  }

  /** The occurrence before that one, or {@code least} if that is later. */
  static long previous(Recurrence recurrence, long occurrence, long least) {
    long low = least;
    long high = next(recurrence, least) >= occurrence ? least : occurrence;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (next(recurrence, middle) >= occurrence) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The first occurrence of a schedule that is set at {@code now}. */
  public static long first(Recurrence recurrence, long now) {
    long first = next(recurrence, now);
    if (first == NEVER) {
      throw new InvalidRecurrenceException(recurrence + " never occurs");
    }
    return first;
  }

  /** What to keep beside an occurrence, so that {@link #placedAgain} knows its local time. */
  static @Nullable ZoneOffset offsetAt(@Nullable Recurrence recurrence, long occurrence) {
    return recurrence instanceof Recurrence.Cron cron
        ? cron.zone().getRules().getOffset(Instant.ofEpochMilli(occurrence))
        : null;
  }

  /**
   * Where this node's rules for the time zone put a stored occurrence. The JDK that worked it out
   * may have had other rules.
   */
  public static long placedAgain(
      Recurrence recurrence, long occurrence, @Nullable ZoneOffset offset) {
    if (!(recurrence instanceof Recurrence.Cron cron)) {
      return occurrence;
    }
    if (offset == null) {
      return nearest(cron, occurrence);
    }
    return offset.equals(offsetAt(cron, occurrence))
        ? occurrence
        : LocalDateTime.ofInstant(Instant.ofEpochMilli(occurrence), offset)
            .atZone(cron.zone())
            .toInstant()
            .toEpochMilli();
  }

  /**
   * Formats 1 and 2 keep no local time. An instant that the cron does not name stands for the next
   * that it does, unless a nearer one is less than a day earlier.
   */
  private static long nearest(Recurrence.Cron cron, long instant) {
    long later = nextCron(cron, instant - 1);
    if (later == instant || later == NEVER) {
      return instant;
    }
    long earlier = nextCron(cron, instant - Math.min(later - instant, DAY_MILLIS));
    return earlier < instant ? earlier : later;
  }

  /** The recurrence as it is stored: a cron's random ranges are settled once, when it is set. */
  public static Recurrence settled(Recurrence recurrence, IntBinaryOperator pick) {
    if (recurrence instanceof Recurrence.Every(Duration period)
        && !period.equals(Duration.ofMillis(period.toMillis()))) {
      throw new InvalidRecurrenceException(
          "A period must be a whole number of milliseconds, not " + period);
    }
    return recurrence instanceof Recurrence.Cron cron && cron.expression().contains("~")
        ? Recurrence.cron(CronExpression.withChoicesMade(cron.expression(), pick), cron.zone())
        : recurrence;
  }

  /** Throws InvalidRecurrenceException if the expression is not valid. */
  static CronExpression parse(String expression) {
    if (PARSED.size() > CACHED_EXPRESSIONS) {
      PARSED.clear();
    }
    return PARSED.computeIfAbsent(expression, CronExpression::parse);
  }

  /**
   * Steps through local times, and places each in the zone. Around a change of the clocks, a later
   * local time can be an earlier instant, so it starts early and keeps the best.
   */
  private static long nextCron(Recurrence.Cron cron, long time) {
    CronExpression expression = parse(cron.expression());
    ZoneRules rules = cron.zone().getRules();
    Instant now = Instant.ofEpochMilli(time);
    int leastOffset =
        Math.min(
            rules.getOffset(now.minus(Duration.ofDays(1))).getTotalSeconds(),
            rules.getOffset(now.plus(Duration.ofDays(1))).getTotalSeconds());
    LocalDateTime local = LocalDateTime.ofInstant(now, ZoneOffset.ofTotalSeconds(leastOffset));
    long best = Long.MAX_VALUE;
    while ((local = expression.next(local)) != null) {
      ZonedDateTime placed = local.atZone(cron.zone()); // A skipped time moves later by the gap.
      long first = placed.toInstant().toEpochMilli();
      long second = placed.withLaterOffsetAtOverlap().toInstant().toEpochMilli();
      if (first > time) {
        best = Math.min(best, first);
        if (placed.toLocalDateTime().equals(local)) {
          break;
        }
      } else if (second > time && expression.isFrequentAt(local.getHour())) {
        best = Math.min(best, second);
      }
    }
    return best == Long.MAX_VALUE ? NEVER : best;
  }
}
