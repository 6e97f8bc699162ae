package dev.skald.api;

import java.time.Duration;

/**
 * How an {@link Action} is repeated.
 *
 * @param firstDelay the wait after the first failure, which then doubles, with jitter
 * @param longestDelay where the doubling stops
 * @param timeout how long one attempt may take
 * @param maxAttempts after how many attempts a call that has no undo gives up, or 0 for never. Each
 *     {@code skald retry} grants it one more.
 */
public record Retry(Duration firstDelay, Duration longestDelay, Duration timeout, int maxAttempts) {
  /** 100 ms doubling to 10 s, 10 s for each attempt, and no last attempt. */
  public static final Retry DEFAULT =
      new Retry(Duration.ofMillis(100), Duration.ofSeconds(10), Duration.ofSeconds(10));

  public Retry {
    Names.checkPositive("The first delay", firstDelay);
    Names.checkPositive("The longest delay", longestDelay);
    Names.checkPositive("The time-out", timeout);
    if (maxAttempts < 0) {
      throw new IllegalArgumentException("The most attempts can't be negative");
    }
  }

  /** With no last attempt. */
  public Retry(Duration firstDelay, Duration longestDelay, Duration timeout) {
    this(firstDelay, longestDelay, timeout, 0);
  }

  public Retry withTimeout(Duration timeout) {
    return new Retry(firstDelay, longestDelay, timeout, maxAttempts);
  }

  /**
   * Gives up after so many attempts. The call's outcome is then unknown, and it stays listed as
   * stalled until an operator resolves it. A step that a saga may have to undo never gives up, and
   * nor does an undo.
   */
  public Retry withMaxAttempts(int maxAttempts) {
    return new Retry(firstDelay, longestDelay, timeout, maxAttempts);
  }
}
