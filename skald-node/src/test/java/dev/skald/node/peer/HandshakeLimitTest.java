package dev.skald.node.peer;

import static dev.skald.node.peer.HandshakeLimit.MOST_AT_ONCE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandshakeLimitTest {
  private final HandshakeLimit limit = new HandshakeLimit();
  private final List<HandshakeLimit.Waiter> begun = new ArrayList<>();

  @Test
  void eachHandshakeThatEndsLetsOneMoreBegin() {
    offer(100, true);
    assertThat(begun).hasSize(MOST_AT_ONCE);
    limit.ended(begun.getFirst());
    limit.ended(begun.getFirst());
    assertThat(begun).hasSize(MOST_AT_ONCE + 1);
  }

  @Test
  void peersThatNeverAnswerDoNotKeepTheirPlaces() {
    offer(100, true);
    limit.tick();
    limit.tick();
    assertThat(begun).hasSize(2 * MOST_AT_ONCE);
  }

  @Test
  void connectionsThatWereGivenUpTakeNoPlace() {
    offer(100, false);
    offer(1, true);
    assertThat(begun).hasSize(1);
  }

  private void offer(int count, boolean wanted) {
    for (int i = 0; i < count; i++) {
      limit.offer(
          new HandshakeLimit.Waiter() {
            @Override
            public boolean begin() {
              return wanted && begun.add(this);
            }
          });
    }
  }
}
