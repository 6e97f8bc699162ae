package dev.skald.core.object.schedule;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.usercode.Failure;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A late schedule that format 5 set again keeps a list of changes, and owes what each began. */
class StoredChangesTest {
  /**
   * Written by release 0.5.0: every 10 s from 0, and set again at 35 s for 10 s, at 43 s for 4 s
   * and at 52 s for 100 s.
   */
  private static final String ROW =
      "0462696c6c027b7d0502b9910201a01f98ef020000a1960301a08d06c0a309000001904e904e904e00";

  @Test
  void eachOccurrenceFiresOnceThoughTheRowIsWrittenBetweenThem() throws Failure {
    byte[] row = HexFormat.of().parseHex(ROW);
    List<Long> seconds = new ArrayList<>();
    for (int i = 0; i < 7; i++) {
      Schedule schedule = Schedule.read(new Input(row));
      seconds.add(schedule.occurrence() / 1000);
      Output next = new Output(64);
      requireNonNull(
              schedule.after(requireNonNull(schedule.recurrence()), schedule.occurrence(), 0))
          .writeTo(next);
      row = next.toBytes();
    }

    assertThat(seconds).containsExactly(10L, 20L, 30L, 47L, 51L, 152L, 252L);
  }
}
