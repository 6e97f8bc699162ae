package dev.skald.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WindowTest {
  private static final Ending ANSWERED = new Ending.Applied(new byte[0]);

  @Test
  void countsACallThatFollowsAWriteOffAtOnce() {
    Window window = new Window(2, new Window.Probes(100, 250));
    long now = 60_000;
    window.began(0, 0);
    window.began(now, 0);
    assertThat(window.room(now)).isZero();
    window.ended(0, now, 0, ANSWERED);

    long next = window.room(now) > 0 ? now : now + 1;
    assertThat(window.room(next)).isOne();
    window.began(next, 0);
    window.ended(next, now + 50, 0, ANSWERED);
    window.ended(now, now + 50, 0, ANSWERED);

    assertThat(window.inFlight()).isZero();
    assertThat(window.hanging(now + 50)).isZero();
  }
}
