package dev.skald.core.object.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import dev.skald.api.Recurrence;
import dev.skald.core.usercode.Failure;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.testsupport.Cases;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A cron that release 0.1.0 stored fires when that release's own parser, cron-utils, says. */
class FirstFormatCronTest {
  private static final CronParser PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));
  private static final ZonedDateTime START = ZonedDateTime.parse("2027-01-01T00:00Z");

  private static final List<String> MINUTES = items("0", "7", "30", "59");
  private static final List<String> HOURS = items("0", "09", "23");
  private static final List<String> DAYS = items("1", "2", "15", "28", "31");
  private static final List<String> MONTHS = items("1", "2", "12", "JAN", "jun", "DEC");
  private static final List<String> WEEKDAYS =
      items("0", "1", "3", "6", "7", "07", "+7", "SUN", "sun", "MON", "fri", "SAT");

  private final List<String> differing = new ArrayList<>();
  private int compared;

  /** Every value and range, alone and with steps. */
  private static List<String> items(String... values) {
    Stream<String> ranges =
        Stream.of(values).flatMap(low -> Stream.of(values).map(high -> low + "-" + high));
    return Stream.concat(Stream.concat(Stream.of("*", ""), Stream.of(values)), ranges)
        .flatMap(item -> Stream.of("", "/1", "/01", "/2", "/3", "/6", "/7").map(item::concat))
        .filter(item -> !item.isEmpty())
        .toList();
  }

  @Test
  void everyFormOfADayFieldKeepsItsDays() throws Failure {
    for (String weekday : WEEKDAYS) {
      for (String day : List.of("*", "*/1", "*/2", "6")) {
        compare("0 9 " + day + " * " + weekday);
      }
    }
    for (String day : DAYS) {
      for (String weekday : List.of("*", "*/1", "*/2", "WED")) {
        compare("0 9 " + day + " * " + weekday);
      }
    }
    assertThat(compared).isGreaterThan(2000);
    assertThat(differing).isEmpty();
  }

  @Test
  void randomExpressionsKeepTheirTimes() throws Failure {
    Random random = new Random(Cases.firstSeed());
    while (compared < 3000) {
      compare(
          String.join(
              " ",
              Stream.of(MINUTES, HOURS, DAYS, MONTHS, WEEKDAYS)
                  .map(items -> field(items, random))
                  .toList()));
    }
    assertThat(differing).isEmpty();
  }

  private static String field(List<String> items, Random random) {
    int count = random.nextInt(3);
    return count == 0
        ? "*"
        : String.join(
            ",",
            IntStream.range(0, count)
                .mapToObj(i -> items.get(random.nextInt(items.size())))
                .toList());
  }

  private void compare(String text) throws Failure {
    ExecutionTime expected;
    Optional<ZonedDateTime> next;
    try {
      expected = ExecutionTime.forCron(PARSER.parse(text));
      next = expected.nextExecution(START);
    } catch (RuntimeException neverStored) {
      return;
    }
    compared++;
    ZonedDateTime time = START;
    for (int i = 0; i < 12 && next.isPresent(); i++) {
      long after = time.toInstant().toEpochMilli();
      if (Occurrences.next(stored(text), after) != next.get().toInstant().toEpochMilli()) {
        differing.add(text + " after " + time + " is " + next.get());
        return;
      }
      time = next.get().plusHours(15);
      next = expected.nextExecution(time);
    }
  }

  private static Recurrence stored(String text) throws Failure {
    Output row = new Output(64).string("tick").bytes(new byte[0]).u8(2).string(text).string("Z");
    return Schedule.read(new Input(row.varint(5).varint(5).varint(0).toBytes())).recurrence();
  }
}
