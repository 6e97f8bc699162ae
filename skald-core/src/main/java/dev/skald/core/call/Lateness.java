package dev.skald.core.call;

import java.util.random.RandomGenerator;

/**
 * Paces with no estimate of a rate. A call that is late by some time is put off once, by two and a
 * half times that. A backlog then drains at 0.4 times the rate at which it arose.
 */
final class Lateness {
  private static final double STRETCH = 2.5;

  /** Half of the default deadline. */
  private static final long MOST_MILLIS = 15_000;

  private Lateness() {}

  static long putOffMillis(long lateMillis, RandomGenerator random) {
    if (lateMillis <= Pacer.HOLD_UP_MILLIS) {
      return 0;
    }
    long millis = (long) (STRETCH * lateMillis);
    return millis <= MOST_MILLIS ? millis : random.nextLong(MOST_MILLIS);
  }
}
