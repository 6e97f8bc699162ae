package dev.skald.api;

import java.time.Duration;

/**
 * Something outside that {@link Action}s call, with its limits.
 *
 * @param type the type in which its actions are declared
 * @param maxPerSecond the most attempts a second from the whole cluster, or 0 for no limit
 * @param maxInFlight the most attempts at once from the whole cluster, or 0 for no limit
 * @param keyLifetime how long the service remembers an idempotency key. A call that is still
 *     unknown at nine tenths of this is not repeated, and waits for an operator.
 */
public record Service<P>(
    String name,
    Class<P> type,
    P instance,
    Retry retry,
    int maxPerSecond,
    int maxInFlight,
    Duration keyLifetime) {
  public Service {
    Names.check("service", name);
    Names.checkPositive("The key lifetime", keyLifetime);
    if (maxPerSecond < 0 || maxInFlight < 0) {
      throw new IllegalArgumentException("The limits of service " + name + " can't be negative");
    }
  }

  /** With the default retries, no limits, and keys that last 24 hours. */
  public static <P> Service<P> of(String name, Class<P> type, P instance) {
    return new Service<>(name, type, instance, Retry.DEFAULT, 0, 0, Duration.ofHours(24));
  }

  public Service<P> withRetry(Retry retry) {
    return new Service<>(name, type, instance, retry, maxPerSecond, maxInFlight, keyLifetime);
  }

  public Service<P> withLimits(int maxPerSecond, int maxInFlight) {
    return new Service<>(name, type, instance, retry, maxPerSecond, maxInFlight, keyLifetime);
  }

  public Service<P> withKeyLifetime(Duration keyLifetime) {
    return new Service<>(name, type, instance, retry, maxPerSecond, maxInFlight, keyLifetime);
  }
}
