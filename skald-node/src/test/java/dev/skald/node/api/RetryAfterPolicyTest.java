package dev.skald.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Response;
import dev.skald.node.http.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RetryAfterPolicyTest {
  private static final Answer OK = new Answer(200, new byte[0], Map.of());
  private static final Answer BUSY = Answer.problem(429, "busy");
  private static final int PATIENCE_MILLIS = 10_000;

  private final RetryAfterPolicy retryAfter = new RetryAfterPolicy(0);

  @Test
  void clientsThatKeepComingBackAreRefusedFarLessOften() {
    int capacity = 4;
    int millis = 30_000;
    // By the millisecond at which they come, the times at which clients first came.
    List<ArrayList<Integer>> coming =
        Stream.generate(ArrayList<Integer>::new).limit(2L * millis).toList();
    long refusals = 0;
    for (int now = 0; now < millis; now++) {
      for (int i = 0; i < 2 * capacity; i++) {
        coming.get(now).add(now);
      }
      int room = capacity;
      for (int first : coming.get(now)) {
        Answer answer = retryAfter.apply(room-- > 0 ? OK : BUSY, now * 1_000_000L);
        if (answer.status() == 429) {
          refusals++;
          if (now - first < PATIENCE_MILLIS) {
            coming.get(now + 1000 * seconds(answer)).add(first);
          }
        }
      }
    }

    assertThat((double) refusals / (capacity * millis))
        .as("refusals for each answer")
        .isLessThan(4);
  }

  @Test
  void aFewRefusalsWaitASecondAndSoDoThoseAfterAFlood() {
    assertThat(refuse(0, 2000, 100)).isEqualTo(1);
    assertThat(refuse(2000, 4000, 10_000)).isGreaterThan(4);
    assertThat(refuse(60_000, 60_001, 1000)).isEqualTo(1);
  }

  @Test
  void clientsAreNotSentAwayForLongBecauseAShardHasNoLeader() {
    Answer leaderless = Answer.of(Response.LEADERLESS);
    for (long at = 0; at < 3_000_000_000L; at += 100_000) {
      assertThat(seconds(retryAfter.apply(leaderless, at))).isEqualTo(1);
    }
  }

  /** Gives the last wait. */
  private int refuse(long fromMillis, long toMillis, int perSecond) {
    Answer last = BUSY;
    for (long at = fromMillis * 1_000_000;
        at < toMillis * 1_000_000;
        at += 1_000_000_000 / perSecond) {
      last = retryAfter.apply(BUSY, at);
    }
    return seconds(last);
  }

  private static int seconds(Answer refusal) {
    return Integer.parseInt(refusal.headers().getOrDefault("retry-after", "none"));
  }
}
