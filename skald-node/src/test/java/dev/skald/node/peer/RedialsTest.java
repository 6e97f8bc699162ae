package dev.skald.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedialsTest {
  @ParameterizedTest
  @CsvSource({"3, 600, 600", "100, 60, 125", "600, 12, 30"})
  void failedDialsInAMinute(int nodes, int least, int most) {
    Redials redials = new Redials();
    int dials = 0;
    for (int tick = 0; tick < 600; tick++) {
      redials.tick();
      if (redials.due()) {
        dials++;
        redials.putOff(nodes);
      }
    }
    assertThat(dials).isBetween(least, most);

    redials.reset();
    assertThat(redials.due()).isTrue();
  }
}
