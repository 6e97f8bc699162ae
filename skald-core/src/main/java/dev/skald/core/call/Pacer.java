package dev.skald.core.call;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Decides how fast one shard may call one service. It holds calls back only for a configured limit,
 * or after trouble, when a backlog would otherwise hit the service all at once.
 */
final class Pacer {
  /** After trouble, calls go at this multiple of the normal rate until the backlog is gone. */
  private static final double RECOVERY_FACTOR = 1.35;

  private static final double LOWEST_RECOVERY_RATE = 10;
  private static final long RECOVERY_MILLIS = 3000;
  private static final double BURST_SECONDS = 0.05;

  /** A recovery goes on while the oldest new call has waited this long. */
  static final long BACKLOG_MILLIS = 250;

  /**
   * Behind an older backlog, demand is swollen by clients' retries, until the recovery is old too.
   */
  private static final long YOUNG_BACKLOG_MILLIS = 7000;

  private static final int OLD_RECOVERY_SECONDS = 45;

  /** Retries that fail may use this share of the normal rate, plus a trickle. */
  private static final double RETRY_SHARE = 0.2;

  private static final double RETRY_TRICKLE = 5;

  private final double limit;

  /**
   * For each of the last three seconds: the calls added, and the lesser of those and the calls
   * settled.
   */
  private final int[] added = new int[3];

  private final int[] served = new int[3];

  /** The calls added in each of the last seconds of this recovery. */
  private final int[] wanted = new int[5];

  private int second;
  private long secondEnd;
  private int asked;
  private int succeeded;
  private int failed;
  private int normal;
  private int recoverySeconds;

  private double recoveryRate;
  private long recoveryEnd;
  private double tokens;
  private double retryTokens = RETRY_TRICKLE;
  private long refilledAt;

  /** {@code limit} is in calls a second, or 0 for none. */
  Pacer(double limit, int normal, long now) {
    this.limit = limit;
    this.normal = normal;
    Arrays.fill(added, normal);

    refilledAt = now;
    secondEnd = now + 1000;
  }

  int normal() {
    return normal;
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

  /** {@code backlogMillis} is how long the oldest new call has waited. */
  void refill(long now, long backlogMillis) {
    double seconds = (now - refilledAt) / 1000.0;
    refilledAt = now;
    if (now >= secondEnd) {
      endSecond(now, backlogMillis);
    }
    double rate = rate();
    tokens = Math.min(tokens + seconds * rate, 1 + BURST_SECONDS * rate);
    retryTokens = Math.min(retryTokens + seconds * retryRate(), retryRate());
  }

  private void endSecond(long now, long backlogMillis) {
    secondEnd = now + 1000;
    second++;
    served[second % served.length] = recovering() ? normal : Math.min(asked, succeeded);
    added[second % added.length] = recovering() ? normal : asked;
    wanted[second % wanted.length] = recovering() ? asked : 0;
    recoverySeconds = recovering() ? recoverySeconds + 1 : 0;
    if (!recovering()) {
      // It rises with what is served and falls with demand, so a slow service changes nothing.
      normal = Math.max(median(served), Math.min(normal, median(added)));
    } else if (backlogMillis < YOUNG_BACKLOG_MILLIS || recoverySeconds > OLD_RECOVERY_SECONDS) {
      // What is served is our own doing. Only demand that outlasts the burst after a stall is real.
      normal = Math.max(normal, IntStream.of(wanted).min().orElseThrow());
    }
    if (failed >= 5 && failed > succeeded / 3) {
      trouble(now);
    }
    boolean goesOn = recovering() && (now < recoveryEnd || backlogMillis > BACKLOG_MILLIS);
    recoveryRate = goesOn ? Math.max(recoveryRate, RECOVERY_FACTOR * normal) : 0;
    asked = succeeded = failed = 0;
  }

  private static int median(int[] three) {
    return IntStream.of(three).sorted().toArray()[1];
  }

  /** Calls a second, or 0 for no limit. */
  private double rate() {
    return limit == 0 ? recoveryRate : recovering() ? Math.min(limit, recoveryRate) : limit;
  }

  private double retryRate() {
    return RETRY_TRICKLE + RETRY_SHARE * Math.max(normal, recoveryRate);
  }

  /** Whether a call that is due may go now. If so, it is counted. */
  boolean take(boolean retry) {
    if (retry && retryTokens < 1) {
      return false;
    }
    if (rate() > 0) {
      if (tokens < 1) {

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
