package dev.skald.api;

import java.time.Duration;
import java.util.Objects;

/** Fails an attempt at an {@link Action} without settling it, and says how long to wait. */
public sealed class RetryLater extends RuntimeException permits NotSent {
  private static final long serialVersionUID = 1;
  private final Duration delay;

  /** The next attempt comes after {@code delay}, or after the usual back-off if that is longer. */
  public RetryLater(String reason, Duration delay) {
    super(reason, null, false, false);
    this.delay = Objects.requireNonNull(delay, "delay");
  }

  public Duration delay() {
    return delay;
  }
}
