package dev.skald.core.object;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Recurrence;
import dev.skald.core.context.Failure;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;

class OccurrencesTest {
  private static final ZoneId LONDON = ZoneId.of("Europe/London");

  private static String next(String cron, String after) {
    long time = Instant.parse(after).toEpochMilli();
    return Instant.ofEpochMilli(Occurrences.next(Recurrence.cron(cron, LONDON), time, time))
        .toString();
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
  void anIntervalKeepsItsPhaseAndMergesMissedOccurrences() {
    Recurrence tenSeconds = Recurrence.every(Duration.ofSeconds(10));
    assertThat(Occurrences.next(tenSeconds, 3_000, 3_040)).isEqualTo(13_000);
    assertThat(Occurrences.next(tenSeconds, 3_000, 95_000)).isEqualTo(103_000);
  }

  @Test
  void aDateThatDoesNotExistNeverOccurs() {
    assertThat(Occurrences.next(Recurrence.cron("0 0 30 2 *", LONDON), 0, 0))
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
}
