package dev.skald.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replica's time for expiry takes from its leader's leaps. */
class SteadyTimeTest {
  private static final long MINUTE = 60_000;
  private static final long RETENTION = 60 * MINUTE;
  private static final long DAY = 86_400_000;

  private final SteadyTime leader = new SteadyTime();
  private final SteadyTime replica = new SteadyTime();
  private long lead = 1000 * DAY;
  private long at;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aReplicaThatWasAbsentKeepsKeysJustAsLongAsItsLeader(int leaps) {
    replica.note(lead, 0);
    for (int i = 0; i < leaps; i++) {
      at += 10 * MINUTE;
      leap(leader);
    }
    replica.inherit(leader.leaps(), at + lead, at);

    assertThatBothExpireAlike();
  }

  @Test
  void soDoesOneThatMissedOnlyTheSecondOfThreeLeaps() {
    at += 10 * MINUTE;
    leap(leader, replica);
    at += 10 * MINUTE;
    leap(leader);
    at += 10 * MINUTE;
    leap(leader, replica);
    replica.inherit(leader.leaps(), at + lead, at);

    assertThatBothExpireAlike();
  }

  @Test
  void aReplicaThatSawEveryLeapTakesNothing() {
    for (int i = 0; i < 3; i++) {
      at += 10 * MINUTE;
      leap(leader, replica);
    }
    Leaps seen = replica.leaps();
    replica.inherit(leader.leaps(), at + lead, at);

    assertThat(replica.leaps()).isEqualTo(seen);
  }

  private void leap(SteadyTime... witnesses) {
    for (SteadyTime witness : witnesses) {
      witness.note(at + lead, at);
      witness.note(at + lead + DAY, at);
    }
    lead += DAY;
  }

  private void assertThatBothExpireAlike() {
    for (long end = at + 2 * RETENTION; at < end; at += MINUTE) {
      leader.note(at + lead, at);
      replica.note(at + lead, at);
      assertThat(replica.of(at + lead, at, RETENTION))
          .as("at minute %d", at / MINUTE)
          .isEqualTo(leader.of(at + lead, at, RETENTION));
    }
  }
}
