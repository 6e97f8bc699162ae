package dev.skald.api;

import java.time.Duration;

/**
 * How an {@link Action} is repeated. There is no last attempt: giving up would leave its outcome
 * unknown.
 *
 * @param firstDelay the wait after the first failure, which then doubles, with jitter
 * @param longestDelay where the doubling stops
 * @param timeout how long one attempt may take
 */
public record Retry(Duration firstDelay, Duration longestDelay, Duration timeout) {
  /** 100 ms doubling to 10 s, and 10 s for each attempt. */
  public static final Retry DEFAULT =
      new Retry(Duration.ofMillis(100), Duration.ofSeconds(10), Duration.ofSeconds(10));

  public Retry {
    Names.checkPositive("The first delay", firstDelay);
    Names.checkPositive("The longest delay", longestDelay);
    Names.checkPositive("The time-out", timeout);
  }

  public Retry withTimeout(Duration timeout) {
    return new Retry(firstDelay, longestDelay, timeout);
  }
}
