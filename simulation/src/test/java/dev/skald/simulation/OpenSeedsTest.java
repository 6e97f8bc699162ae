package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.simulation.check.Violation;
import dev.skald.testsupport.OpenBug;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Seeds that show an open bug. A change to the code can give a seed another course, so one that
 * begins to pass does not show that its bug is mended.
 */
class OpenSeedsTest {
  @ParameterizedTest
  @CsvSource({
    "943747051009, BACKUPS_SHOW_ONE_MOMENT: A client's writes",
    "943747051943, SCHEDULES_ONCE_NEVER_EARLY: challenge/challenge89 stopped waiting early"
  })
  void aSuspensionOfUnderASecondBreaksNoPromise(long seed, String symptom) {
    Violation violation = Run.of(seed, null).violation();

    OpenBug.expect(
        "A short suspension reorders a backup, or ends a wait early",
        () -> assertThat(violation).isNull(),
        () -> assertThat(violation).hasMessageStartingWith(symptom));
  }
}
