package dev.skald.core.object;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import dev.skald.api.Recurrence;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Works out when a recurring schedule is next due. */
final class Occurrences {
  /** The answer for a schedule with no more occurrences, such as 30 February. */
  static final long NEVER = -1;

  private static final int CACHED_EXPRESSIONS = 1024;
  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));
  private static final Map<String, ExecutionTime> PARSED = new ConcurrentHashMap<>();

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

  /**
   * Steps through local times as if there were no daylight saving, and only then places them in the
   * zone.
   */
  private static long nextCron(Recurrence.Cron cron, long time) {
    if (PARSED.size() > CACHED_EXPRESSIONS) {
      PARSED.clear();
    }
    ExecutionTime times =
        PARSED.computeIfAbsent(
            cron.expression(), text -> ExecutionTime.forCron(PARSER.parse(text)));
    LocalDateTime local =
        LocalDateTime.ofInstant(Instant.ofEpochMilli(time), cron.zone()).withNano(0);
    while (true) {
      Optional<ZonedDateTime> next = times.nextExecution(local.atZone(ZoneOffset.UTC));
      if (next.isEmpty()) {
        return NEVER;
      }
      local = next.get().toLocalDateTime();
      long occurrence = local.atZone(cron.zone()).toInstant().toEpochMilli();
      if (occurrence > time) {
        return occurrence;
      }
    }
  }
}
