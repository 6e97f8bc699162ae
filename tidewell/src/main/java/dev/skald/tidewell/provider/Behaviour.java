package dev.skald.tidewell.provider;

import java.util.random.RandomGenerator;

/**
 * How the provider misbehaves. Zero turns a setting off. A share is a probability for each call.
 *
 * @param latencyP99Ms with the median, sets a log-normal latency; at or below it, a constant one
 * @param declineShare new charges that are declined whatever their card
 * @param conflictShare calls that get 409 and have no effect
 * @param maxPerSecond calls beyond this rate get 429
 * @param failBeforeShare calls that get 500 and have no effect
 * @param failAfterShare calls that take effect and get 500
 * @param lostReplyShare calls that take effect, and whose connection is then dropped
 * @param lateShare calls whose connection is dropped, and that arrive {@code lateMs} later
 * @param http2 whether answers offer HTTP/2, which the provider always accepts with prior knowledge
 */
public record Behaviour(
    double latencyMedianMs,
    double latencyP99Ms,
    double declineShare,
    double conflictShare,
    double maxPerSecond,
    double failBeforeShare,
    double failAfterShare,
    double lostReplyShare,
    double lateShare,
    double lateMs,
    boolean http2) {
  /** Answers at once, and never fails. */
  public static final Behaviour PERFECT = new Behaviour(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, false);

  private static final long HOUR_MS = 3_600_000;
  private static final double NORMAL_P99 = 2.3263;

  public Behaviour {
    check("latencyMedianMs", latencyMedianMs, HOUR_MS);
    check("latencyP99Ms", latencyP99Ms, HOUR_MS);
    check("declineShare", declineShare, 1);
    check("conflictShare", conflictShare, 1);
    check("maxPerSecond", maxPerSecond, 1_000_000_000);
    check("failBeforeShare", failBeforeShare, 1);
    check("failAfterShare", failAfterShare, 1);
    check("lostReplyShare", lostReplyShare, 1);
    check("lateShare", lateShare, 1);
    check("lateMs", lateMs, HOUR_MS);
    if (latencyP99Ms > 0 && latencyMedianMs == 0) {
      throw new IllegalArgumentException("latencyP99Ms needs a latencyMedianMs above 0");
    }
  }

  long drawLatencyNanos(RandomGenerator random) {
    double millis = latencyMedianMs;
    if (latencyP99Ms > latencyMedianMs) {
      millis *= Math.pow(latencyP99Ms / latencyMedianMs, random.nextGaussian() / NORMAL_P99);
    }
    return (long) (Math.min(millis, (double) HOUR_MS) * 1e6);
  }

  private static void check(String name, double value, long max) {
    if (!(value >= 0 && value <= (double) max)) {
      throw new IllegalArgumentException(name + " must be from 0 to " + max);
    }
  }
}
