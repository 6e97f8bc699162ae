package dev.skald.core.environment;

import static dev.skald.core.environment.VitalsBoard.FRESH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VitalsBoardTest {
  private static final byte[] WELL = {1};
  private final VitalsBoard board = new VitalsBoard();

  @Test
  void aStuckNodeStopsSendingItsLastVitals() {
    board.post(WELL, 0);

    assertThat(board.own(FRESH_MILLIS - 1)).isEqualTo(WELL);
    assertThat(board.own(FRESH_MILLIS)).isEmpty();
  }

  @Test
  void onlyADirectoryThatHasHadTimeToHearAllAnswersAndOnlyWithFreshVitals() {
    for (long elected : new long[] {-50_000, 50_000}) {
      board.receive(2, WELL, elected);
      for (long now = elected; now < elected + FRESH_MILLIS; now += 1000) {
        board.receive(1, WELL, now);
        assertThat(board.all(now)).isEmpty();
      }
      assertThat(board.all(elected + FRESH_MILLIS).orElseThrow()).containsOnlyKeys(1);
      assertThat(board.all(elected + 2 * FRESH_MILLIS)).isEmpty();
    }
  }
}
