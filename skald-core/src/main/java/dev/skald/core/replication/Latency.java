package dev.skald.core.replication;

import dev.skald.core.port.Loop;

/**
 * How long one follower takes to answer its leader. That covers the link, the follower's loop and
 * its disk, so comparing two followers shows a slow host whatever slows it, once their distances
 * are taken off.
 */
final class Latency {
  /** The average is over about this much time, however many answers come in it. */
  private static final double AVERAGE_NANOS = 500e6;

  /** No answer counts as slower or weightier than this, so that one pause is soon forgotten. */
  private static final long LONGEST_NANOS = 150_000_000;

  private static final double MOST_WEIGHT = 0.2;

  /** Smaller differences are not worth changing which follower is sent to first. */
  private static final long MARGIN_NANOS = 1_000_000;

  /** Much lag is twice as long as the other follower takes, and this much more. */
  private static final long MUCH_LAG_NANOS = 7_000_000;

  /**
   * That factor grows by one for each such time that the other takes. The waits of busy hosts vary
   * widely, and a busy peer has no room for another's shards.
   */
  private static final double BUSY_NANOS = 5e6;

  /** Some lag is half as long again, and this much more. */
  private static final long SOME_LAG_NANOS = 3_000_000;

  private final Loop loop;
  private double average;
  private long distance;
  private long sampledAt;
  private boolean waiting;
  private long waitingSince;

  Latency(Loop loop) {
    this.loop = loop;
    sampledAt = loop.nanos();
  }

  /** So much of each answer's time is the way to another zone and back. */
  void setDistance(long millis) {
    distance = millis * 1_000_000;
  }

  boolean distant() {
    return distance > 0;
  }

  /** The oldest message that has no answer yet was sent at {@code nanos}. */
  void waitingSince(long nanos) {
    waiting = true;
    waitingSince = nanos;
  }

  /** That message has been answered. */
  void answered() {
    if (waiting) {
      waiting = false;
      long now = loop.nanos();
      double weight = Math.min(MOST_WEIGHT, (now - sampledAt) / AVERAGE_NANOS);
      average += weight * (Math.min(now - waitingSince, distance + LONGEST_NANOS) - average);
      sampledAt = now;
    }
  }

  /** Whether this follower is likely to answer clearly sooner than {@code other}. */
  boolean beats(Latency other) {
    long now = loop.nanos();
    double own = Math.max(average, (double) waited(now));
    return other.waited(now) > 2 * own + MARGIN_NANOS || other.average > 1.25 * own + MARGIN_NANOS;
  }

  /** How this follower has lately compared with {@code other}. */
  Lag behind(Latency other) {
    double own = average - distance;
    double others =
        Math.max(0, Math.max(other.average, (double) other.waited(loop.nanos())) - other.distance);
    // A long link's delay varies more than a short one's.
    double slack = distance / 4.0;
    if (own > (2 + others / BUSY_NANOS) * others + MUCH_LAG_NANOS + slack) {
      return Lag.MUCH;
    }
    return own > 1.5 * others + SOME_LAG_NANOS + slack ? Lag.SOME : Lag.NONE;
  }

  private long waited(long now) {
    return waiting ? now - waitingSince : 0;
  }
}
