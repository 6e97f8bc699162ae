package dev.skald.api;

import java.time.Duration;

/**
 * Fails an attempt at an {@link Action}, and declares that nothing of it has reached the service or
 * ever will. The call is tried again, but this attempt does not put it in doubt, so a saga that is
 * undone drops it. Any doubt from an earlier attempt stays.
 *
 * <p>Throw it from {@link Attempt#blocking} work, or fail the action with it before its effect has
 * left. A library that retries by itself may have sent an earlier request, so turn that off.
 */
public final class NotSent extends RetryLater {
  private static final long serialVersionUID = 1;

  /** {@code cause} is the failure that shows it, such as a refused connection. */
  public NotSent(Throwable cause) {
    this(cause.toString());
  }

  public NotSent(String reason) {
    super("nothing was sent: " + reason, Duration.ZERO);
  }
}
