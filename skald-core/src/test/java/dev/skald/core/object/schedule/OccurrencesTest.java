package dev.skald.core.object.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Recurrence;
import dev.skald.core.usercode.Failure;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OccurrencesTest {
  private static final ZoneId LONDON = ZoneId.of("Europe/London");

  private static String next(String cron, String after) {
    long time = Instant.parse(after).toEpochMilli();
    return Instant.ofEpochMilli(Occurrences.next(Recurrence.cron(cron, LONDON), time)).toString();
  }

  @Test
  void aCronFollowsItsZone() {
    assertThat(next("0 9 * * *", "2027-03-27T09:00:00Z")).isEqualTo("2027-03-28T08:00:00Z");
  }

  @Test
  void aSkippedLocalTimeFiresLaterByTheGap() {
    assertThat(next("30 1 * * *", "2027-03-27T01:30:00Z")).isEqualTo("2027-03-28T01:30:00Z");
    assertThat(next("30 1 * * *", "2027-03-28T01:30:00Z")).isEqualTo("2027-03-29T00:30:00Z");
  }

  @Test
  void aRepeatedLocalTimeFiresOnce() {
    assertThat(next("30 1 * * *", "2027-10-30T00:30:00Z")).isEqualTo("2027-10-31T00:30:00Z");
    assertThat(next("30 1 * * *", "2027-10-31T00:30:00Z")).isEqualTo("2027-11-01T01:30:00Z");
    assertThat(next("30 1 * * *", "2027-10-31T01:10:00Z")).isEqualTo("2027-11-01T01:30:00Z");
  }

  @Test
  void anIntervalKeepsItsPhase() {
    Recurrence tenSeconds = Recurrence.every(Duration.ofSeconds(10));
    assertThat(Occurrences.next(tenSeconds, 3_000)).isEqualTo(13_000);
  }

  @Test
  void aDateThatDoesNotExistNeverOccurs() {
    assertThat(Occurrences.next(Recurrence.cron("0 0 30 2 *", LONDON), 0))
        .isEqualTo(Occurrences.NEVER);
  }

  @Test
  void aZoneThatThisNodeLacksFailsOnlyItsOwnSchedule() {
    Output row =
        new Output(64)
            .string("tick")
            .bytes(new byte[0])
            .u8(2)
            .string("0 9 * * *")
            .string("Mars/Olympus");
    Schedule stored = Schedule.read(new Input(row.varint(5).varint(5).varint(0).toBytes()));
    assertThat(stored.due()).isEqualTo(5);
    assertThatThrownBy(stored::recurrence)
        .isInstanceOf(Failure.class)
        .hasMessageContaining("Mars/Olympus");
  }

  /** Kazakhstan went from +06:00 to +05:00 in 2024, and Jordan from +02:00 in winter to +03:00. */
  @ParameterizedTest
  @CsvSource({
    "0 9 17 * *, Asia/Almaty, 03:00, +06:00, 04:00",
    "'0 8,9 17 * *', Asia/Almaty, 03:00, +06:00, 04:00",
    "0 9 17 * *, Asia/Almaty, 04:00, +05:00, 04:00",
    "0 9 17 * *, Asia/Amman, 07:00, +02:00, 06:00",
    "0 9 17 * *, Asia/Almaty, 03:00, , 04:00",
    "0 9 17 * *, Asia/Almaty, 04:00, , 04:00",
    "0 9 17 * *, Asia/Amman, 07:00, , 06:00"
  })
  void anOccurrenceKeepsItsLocalTimeWhenTheRulesOfItsZoneChange(
      String cron, ZoneId zone, String stored, ZoneOffset offset, String expected) {
    long occurrence = Instant.parse("2027-01-17T" + stored + ":00Z").toEpochMilli();

    assertThat(Occurrences.placedAgain(Recurrence.cron(cron, zone), occurrence, offset))
        .isEqualTo(Instant.parse("2027-01-17T" + expected + ":00Z").toEpochMilli());
  }

  @Test
  void theOffsetIsStored() {
    Output row = new Output(64);
    Schedule.of("tick", new byte[0], Recurrence.cron("@daily", LONDON), 1_800_000_000_000L)
        .writeTo(row);

    assertThat(Schedule.read(new Input(row.toBytes())).offset()).isEqualTo(ZoneOffset.UTC);
  }

  private static List<String> firings(String cron, String after, int count) {
    return Stream.iterate(next(cron, after), time -> next(cron, time))
        .limit(count)
        .map(time -> time.substring(5, 16))
        .toList();
  }

  @Test
  void everySkippedTimeFires() {
    assertThat(firings("0,30 1 * * *", "2027-03-27T12:00:00Z", 3))
        .containsExactly("03-28T01:00", "03-28T01:30", "03-29T00:00");
    assertThat(firings("10,40 1,2 * * *", "2027-03-27T12:00:00Z", 3))
        .containsExactly("03-28T01:10", "03-28T01:40", "03-29T00:10");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"* * * * *|1", "*/5 * * * *|5", "0,30 * * * *|30", "@hourly|60", "0 0-23 * * *|60"})
  void aFrequentScheduleKeepsItsRhythmInEveryZone(String cron, long minutes) {
    for (String zone : List.of("Europe/London", "America/Havana", "Antarctica/Troll")) {
      Recurrence recurrence = Recurrence.cron(cron, ZoneId.of(zone));
      Instant change = Instant.parse("2027-01-01T00:00:00Z");
      for (int changes = 0; changes < 2; changes++) {
        change = ZoneId.of(zone).getRules().nextTransition(change).getInstant();
        long start = change.toEpochMilli() - 3 * 3_600_000;
        for (long time = start; time < start + 6 * 3_600_000; time += minutes * 60_000) {
          assertThat(Occurrences.next(recurrence, time)).isEqualTo(time + minutes * 60_000);
        }
      }
    }
  }

  @Test
  void timesOfTheDayAreNotRepeatedButARhythmIs() {
    assertThat(firings("0,30 1 * * *", "2027-10-30T12:00:00Z", 3))
        .containsExactly("10-31T00:00", "10-31T00:30", "11-01T01:00");
    assertThat(firings("*/20 1 * * *", "2027-10-31T00:30:00Z", 3))
        .containsExactly("10-31T00:40", "10-31T01:00", "10-31T01:20");
  }

  /** 1 January 2027 is a Friday. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0 9 * * fri|01-01T09:00 01-08T09:00",
        "0 9 * * Fri-SUN|01-01T09:00 01-02T09:00 01-03T09:00 01-08T09:00",
        "0 9 * * sun-mon|01-03T09:00 01-04T09:00 01-10T09:00",
        "0 9 * * 0,7|01-03T09:00 01-10T09:00",
        "0 9 * * 6-7|01-02T09:00 01-03T09:00 01-09T09:00",
        "0 9 * * 0-7|01-01T09:00 01-02T09:00 01-03T09:00 01-04T09:00",
        "0 9 * * */3|01-02T09:00 01-03T09:00 01-06T09:00",
        "0 9 * * mon-fri/2|01-01T09:00 01-04T09:00 01-06T09:00",
        "0 0 1 feb,NOV-dec *|02-01T00:00 11-01T00:00 12-01T00:00",
        "'  05\t09  01 02\t* '|02-01T09:05",
        "0-4/3,50 1 * * *|01-01T01:00 01-01T01:03 01-01T01:50",
        "50/5 1 * * *|01-01T01:50 01-01T01:55 01-02T01:50",
        "*/90 * * * *|01-01T01:00 01-01T02:00",
        "0 9 2 * mon|01-02T09:00 01-04T09:00",
        "0 9 */2 * mon|01-11T09:00 01-25T09:00",
        "0 0 29 2 *|02-29T00:00",
        "@weekly|01-03T00:00 01-10T00:00",
        "@MONTHLY|02-01T00:00",
        "@midnight|01-02T00:00",
        "@annually|01-01T00:00"
      })
  void crontabsSpellingsWorkInAnyLocale(String cron, String expected) {
    List<String> times = List.of(expected.split(" "));
    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("tr"));
    try {
      assertThat(firings(cron, "2027-01-01T00:00:00Z", times.size())).isEqualTo(times);
    } finally {
      Locale.setDefault(usual);
    }
  }

  @Test
  void aRandomRangeIsSettledOnce() {
    Recurrence random = Recurrence.cron("~ 2~5 * * ~tue", LONDON);

    assertThat(Occurrences.settled(random, Math::max))
        .isEqualTo(Recurrence.cron("59 5 * * 2", LONDON));
    assertThat(Occurrences.settled(random, Math::min))
        .isEqualTo(Recurrence.cron("0 2 * * 0", LONDON));
  }

  @Test
  void aRandomRangeWithAStepStaysWithinItsRange() {
    Recurrence random = Recurrence.cron("0~30/10,~/15 20~22/5 * * *", LONDON);

    assertThat(Occurrences.settled(random, Math::max))
        .isEqualTo(Recurrence.cron("9-30/10,14-59/15 22-22/5 * * *", LONDON));
    assertThat(Occurrences.settled(random, Math::min))
        .isEqualTo(Recurrence.cron("0-30/10,0-59/15 20-22/5 * * *", LONDON));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1~2~3", "~~", "5~10-20", "*/1~5", "0~30/0", "*~5"})
  void aRandomRangeIsAWholeItem(String minute) {
    Recurrence random = Recurrence.cron(minute + " * * * *", LONDON);

    assertThatThrownBy(() -> Occurrences.next(Occurrences.settled(random, Math::min), 0))
        .hasMessageContaining("minute");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "60 * * * *|minute",
        "*/0 * * * *|minute",
        "1, * * * *|minute",
        "0 22-2 * * *|hour",
        "0 0 0 * *|day of month",
        "0 0 * fri *|month",
        "0 0 * * xyz|day of week",
        "0 0 0 * * *|five fields",
        "@reboot|five fields"
      })
  void aWrongExpressionIsNamedAndFailsOnlyItsOwnSchedule(String cron, String problem) {
    Schedule stored = Schedule.of("tick", new byte[0], Recurrence.cron(cron, LONDON), 5);

    assertThatThrownBy(stored::recurrence)
        .isInstanceOf(Failure.class)
        .hasMessageContaining(problem);
  }

  @Test
  void aScheduleStoredInTheFirstFormatKeepsItsDays() throws Failure {
    Output row = new Output(64).string("tick").bytes(new byte[0]);
    row.u8(2).string("/30 9 */2 * 2").string("Europe/London").varint(5).varint(5).varint(0);

    assertThat(Schedule.read(new Input(row.toBytes())).recurrence())
        .isEqualTo(Recurrence.cron("/30 9 1-31/2 * 2", LONDON));
  }
}
