package dev.skald.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** The wait between attempts. */
final class Backoff {
  private static final long FIRST_NANOS = Duration.ofMillis(20).toNanos();
  private static final long LONGEST_NANOS = Duration.ofSeconds(1).toNanos();

  private Backoff() {}

  /** A wait that doubles with {@code failures}, and adds to what the server asked for. */
  static long nanos(int failures, Duration retryAfter) {
    long ceiling = Math.min(LONGEST_NANOS, FIRST_NANOS << Math.min(failures, 16));
    return retryAfter.toNanos() + ThreadLocalRandom.current().nextLong(ceiling / 2, ceiling);
  }
}
