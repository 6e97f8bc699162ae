package dev.skald.core.call;

import dev.skald.core.pace.ServicePace;

/**
 * Bounds the calls of one kind that a shard has in flight to a service, as TCP's congestion window
 * bounds packets. Each prompt answer widens it by one call, so that it doubles in a round trip, and
 * each failure narrows it. Once it has closed, single calls probe the service.
 */
final class Window {
  /** It narrows for as long as over a quarter of the attempts meet an overloaded service... */
  private static final double OVERLOAD_COST = 3;

  /** ...or over two thirds fail in another way, which may be the fault of the calls themselves. */
  private static final double FAILURE_COST = 0.5;

  /** It grows to this many times what is in use, so that a burst does not have to wait. */
  private static final int HEADROOM = 4;

  /** What the calls in flight may take of the heap, and what one takes beside its own bytes. */
  private static final long MOST_BYTES = 32 << 20;

  private static final int BYTES_PER_CALL = 2048;

  /**
   * The usual time of a call rises by at most this share of the time that passes. So a service that
   * suddenly slows down is seen as slow for a while, and one that stays so is then accepted.
   */
  private static final double USUAL_RISE = 0.05;

  /** What a call is thought to take until one has been answered. */
  static final double FIRST_USUAL_MILLIS = 1000;

  private static final int SAMPLES_AVERAGED = 32;

  private final int initial;
  private final long probeMillis;
  private double limit;

  /** Whether its calls go to many {@link Addresses}, so that it takes no notice of their fate. */
  private boolean fixed;

  private int inFlight;
  private long bytes;
  private long sumOfStarts;
  private long lastStart;
  private long lastSample;
  private int samples;
  private double usualMillis = FIRST_USUAL_MILLIS;

  /** A bit for each of the latest attempts, which is set if it failed. */
  private int failures;

  /** While it is closed, it lets a call through every {@code probeMillis}. */
  Window(int initial, long probeMillis) {
    this.probeMillis = probeMillis;
    this.initial = initial;
    limit = initial;
  }

  static Window fixedAt(int calls) {
    Window window = new Window(calls, 0);
    window.fixed = true;
    return window;
  }

  /** Widens it to what the service is known to take, unless its own calls have lately failed. */
  Window widenTo(int calls) {
    if (failures == 0) {
      limit = Math.max(limit, calls);
    }
    return this;
  }

  /** Until a call has ended, they are thought to take at least this long. */
  Window expect(double millis) {
    usualMillis = Math.max(usualMillis, millis);
    return this;
  }

  int inFlight() {
    return inFlight;
  }

  double usualMillis() {
    return usualMillis;
  }

  /** How many more calls may begin now. */
  int room(long now) {
    if (bytes >= MOST_BYTES) {
      return 0;
    }
    if (limit >= 1) {
      return Math.max(0, (int) limit - inFlight);
    }
    // Probes that hang must neither pile up nor hide a recovery until they time out.
    return now - lastStart >= probeMillis + 1000L * inFlight ? 1 : 0;
  }

  /** Whether it is full because the service has been failing, or is slower than usual. */
  boolean congested(long now) {
    return room(now) == 0 && (limit < initial || overdue(now) > 0);
  }

  /** The calls in flight, if on average they have taken much longer than usual, or else 0. */
  int overdue(long now) {
    return !fixed && inFlight > 0 && isSlow(now - sumOfStarts / inFlight) ? inFlight : 0;
  }

  /** Whether it has room for more than a probe. */
  boolean open(long now) {
    return !closed() && room(now) > 0;
  }

  /** The part of its latest attempts that failed. */
  double failingShare() {
    return (double) Integer.bitCount(failures) / Integer.SIZE;
  }

  /** Whether its calls are answered as promptly as usual, and seldom fail. */
  boolean sound(long now) {
    return overdue(now) == 0 && failingShare() < 1 / (1 + OVERLOAD_COST);
  }

  boolean troubled(long now) {
    return closed() || congested(now);
  }

  boolean closed() {
    return limit < 1;
  }

  /** By how much a call that took so long was slower than usual, or 0 if not by much. */
  static long excessMillis(long millis, double usualMillis) {
    return isSlow(millis, usualMillis) ? millis - (long) usualMillis : 0;
  }

  private boolean isSlow(long millis) {
    return isSlow(millis, usualMillis);
  }

  private static boolean isSlow(long millis, double usualMillis) {
    return millis > 2 * usualMillis + ServicePace.HOLD_UP_MILLIS;
  }

  void began(long now, int weight) {
    inFlight++;
    bytes += BYTES_PER_CALL + weight;
    sumOfStarts += now;
    lastStart = now;
  }

  void ended(long began, long now, int weight, Ending ending) {
    failures <<= 1;
    if (fixed) {
      failures = 0;
    } else if (ending instanceof Ending.Failed failed) {
      failures |= 1;
      narrow(failed.cause() == Ending.Cause.OVERLOAD ? OVERLOAD_COST : FAILURE_COST);
    } else {
      if (limit < initial || (limit < HEADROOM * inFlight && !isSlow(now - began))) {
        limit++;
      } else if (limit > initial) {
        limit = Math.max(initial, limit - 1.0 / HEADROOM);
      }
      learn(now - began, now);
    }
    if (--inFlight < 0) {
      throw new IllegalStateException("More calls have ended than began");
    }
    bytes -= BYTES_PER_CALL + weight;
    sumOfStarts -= began;
  }

  private void narrow(double calls) {
    limit = Math.max(0, limit - calls);
  }

  private void learn(long millis, long now) {
    boolean known = samples == SAMPLES_AVERAGED;
    samples += known ? 0 : 1;
    double change = (millis - usualMillis) / samples;
    usualMillis += known ? Math.min(change, USUAL_RISE * Math.min(now - lastSample, 1000)) : change;
    lastSample = now;
  }
}
