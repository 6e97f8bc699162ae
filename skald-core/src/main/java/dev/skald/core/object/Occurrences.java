package dev.skald.core.object;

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

/** Works out when a recurring schedule is next due. */
final class Occurrences {
  /** The answer for a schedule with no more occurrences, such as 30 February. */
  static final long NEVER = -1;

  private static final int CACHED_EXPRESSIONS = 1024;
  private static final Map<String, CronExpression> PARSED = new ConcurrentHashMap<>();

  private Occurrences() {}

  /** The first occurrence after {@code time}. An interval counts from {@code previous}. */
  static long next(Recurrence recurrence, long previous, long time) {
    return switch (recurrence) {
      case Recurrence.Every every -> {
        long period = every.period().toMillis();
        yield previous + period * (Math.max(0, time - previous) / period + 1);
      }
      case Recurrence.Cron cron -> nextCron(cron, Math.max(previous, time));
    };
  }

  /** The recurrence as it is stored: a cron's random ranges are settled once, when it is set. */
  static Recurrence settled(Recurrence recurrence, IntBinaryOperator pick) {
    return recurrence instanceof Recurrence.Cron cron && cron.expression().contains("~")
        ? Recurrence.cron(CronExpression.withChoicesMade(cron.expression(), pick), cron.zone())
        : recurrence;
  }

  /** Throws IllegalArgumentException if the expression is not valid. */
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
