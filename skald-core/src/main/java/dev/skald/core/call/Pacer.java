package dev.skald.core.call;

import java.util.stream.IntStream;

/**
 * Decides how fast one shard may call one service. It holds calls back only for a configured limit,
 * or after trouble, when a backlog would otherwise hit the service all at once.
 */
final class Pacer {
  /** After trouble, calls go at this multiple of the normal rate until the backlog is gone. */
  private static final double RECOVERY_FACTOR = 1.35;

  private static final double LOWEST_RECOVERY_RATE = 10;
  private static final long RECOVERY_MILLIS = 5000;
  private static final double BURST_SECONDS = 0.05;

  /**
   * The most that the normal rate falls in a second, so that an outage does not pass for normal.
   */
  private static final double DECAY = 0.98;

  /** Retries that fail may use this share of the normal rate, plus a trickle. */
  private static final double RETRY_SHARE = 0.2;

  private static final double RETRY_TRICKLE = 5;

  private final double limit;

  /** For each of the last three seconds, the lesser of the calls added and the calls settled. */
  private final int[] served = new int[3];

  /** The calls added in each of the last seconds of this recovery. */
  private final int[] wanted = new int[5];

  private int second;
  private long secondEnd;
  private int asked;
  private int succeeded;
  private int failed;
  private double normal;

  private double recoveryRate;
  private long recoveryEnd;
  private double tokens;
  private double retryTokens = RETRY_TRICKLE;
  private long refilledAt;

  /** {@code limit} is in calls a second, or 0 for none. */
  Pacer(double limit, int normal, long now) {
    this.limit = limit;
    this.normal = normal;

    refilledAt = now;
    secondEnd = now + 1000;
  }

  int normal() {
    return (int) normal;
  }

  boolean recovering() {
    return recoveryRate > 0;
  }

  void asked() {
    asked++;
  }

  void trouble(long now) {
    recoveryRate = Math.max(recoveryRate, Math.max(LOWEST_RECOVERY_RATE, RECOVERY_FACTOR * normal));
    recoveryEnd = now + RECOVERY_MILLIS;
  }

  void refill(long now) {
    double seconds = (now - refilledAt) / 1000.0;
    refilledAt = now;
    if (now >= secondEnd) {
      endSecond(now);
    }
    double rate = rate();
    tokens = Math.min(tokens + seconds * rate, 1 + BURST_SECONDS * rate);
    retryTokens = Math.min(retryTokens + seconds * retryRate(), retryRate());
  }

  private void endSecond(long now) {
    secondEnd = now + 1000;
    second++;
    served[second % served.length] = recovering() ? 0 : Math.min(asked, succeeded);
    wanted[second % wanted.length] = recovering() ? asked : 0;
    // In calm, a backlog that builds is not normal, and nor is one odd second. In recovery, what is
    // served is our own doing, and only demand that outlasts the burst after a stall is real.
    int usual = IntStream.of(served).sorted().toArray()[1];
    int lasting = IntStream.of(wanted).min().orElseThrow();
    normal = Math.max(Math.max(usual, lasting), DECAY * normal);
    if (failed >= 5 && failed > succeeded / 3) {
      trouble(now);
    }
    recoveryRate =
        recovering() && now < recoveryEnd ? Math.max(recoveryRate, RECOVERY_FACTOR * normal) : 0;
    asked = succeeded = failed = 0;
  }

  /** Calls a second, or 0 for no limit. */
  private double rate() {
    return limit == 0 ? recoveryRate : recovering() ? Math.min(limit, recoveryRate) : limit;
  }

  private double retryRate() {
    return RETRY_TRICKLE + RETRY_SHARE * Math.max(normal, recoveryRate);
  }

  /** Whether a call that is due may go now. If so, it is counted. */
  boolean take(boolean retry, long now) {
    if (retry && retryTokens < 1) {
      return false;
    }
    if (rate() > 0) {
      if (tokens < 1) {
        recoveryEnd = Math.max(recoveryEnd, now + 500);
        return false;
      }
      tokens--;
    }
    retryTokens -= retry ? 1 : 0;
    return true;
  }

  void ended(boolean retry, boolean settled) {
    if (settled) {
      succeeded++;
      retryTokens += retry ? 1 : 0;
    } else {
      failed++;
    }
  }
}
