package dev.skald.node.api;

import dev.skald.core.request.Response;
import dev.skald.node.http.Answer;
import java.util.Arrays;

/**
 * Tells one loop's refused clients how long to stay away. A refusal is cheap but not free, and a
 * client that comes back every second is refused again and again. In a deep overload those repeats
 * would take most of the processor, so the wait grows with the ratio of refusals to other answers.
 */
final class RetryAfterPolicy {
  private static final long WINDOW_NANOS = 500_000_000;

  /** Fewer refusals than this in a window cost too little to matter, whatever the ratio. */
  private static final int FEW = 500;

  private static final int MAX_SECONDS = 8;

  private long windowBegan;
  private int refused;
  private int served;
  private int seconds = 1;

  RetryAfterPolicy(long nanos) {
    windowBegan = nanos;
  }

  /** Counts an answer that is being sent now, and gives it with the wait that is due. */
  Answer apply(Answer answer, long nanos) {
    long elapsed = nanos - windowBegan;
    if (elapsed >= WINDOW_NANOS) {
      boolean many = refused * WINDOW_NANOS >= FEW * elapsed;
      seconds = many ? Math.min(1 + 2 * refused / Math.max(served, 1), MAX_SECONDS) : 1;
      windowBegan = nanos;
      refused = served = 0;
    }
    if (answer.status() != 429) {
      served++;
      return answer;
    }
    if (Arrays.equals(answer.body(), Response.LEADERLESS.body())) {
      return answer; // That is no overload, and may end at any moment.
    }
    refused++;
    return seconds == 1 ? answer : answer.with("retry-after", Integer.toString(seconds));
  }
}
