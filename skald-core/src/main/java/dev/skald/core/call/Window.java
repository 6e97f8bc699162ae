package dev.skald.core.call;

import dev.skald.core.pace.ServicePace;
import org.jspecify.annotations.Nullable;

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

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** A closed window lets a call through so often, and so much later for each that hangs. */
  record Probes(long everyMillis, long laterMillis) {}

  private final int initial;
  private final Probes probes;
  private double limit;

  /** Whether its calls go to many {@link Addresses}, so that it takes no notice of their fate. */
  private boolean fixed;

  // See follow.
  private @Nullable Window lender;
  private boolean holdsRetries;

  private int inFlight;
  private long bytes;
  private long sumOfStarts;
  private long lastStart;
  private long lastSample = NEVER;
  private long lastPrompt = NEVER;
  private long lastFailure = NEVER;

  /** The calls that began by this time have been written off. */
  private long writtenOffAt = NEVER;

  private int writtenOff;

  private int samples;
  private double usualMillis = FIRST_USUAL_MILLIS;

  /** A bit for each of the latest attempts, which is set if it failed. */
  private int failures;

  /** The same, for those that were slow. */
  private int slow;

  Window(int initial, Probes probes) {
    this.probes = probes;
    this.initial = initial;
    limit = initial;
  }

  static Window fixedAt(int calls) {
    Window window = new Window(calls, new Probes(0, 0));
    window.fixed = true;
    return window;
  }

  /** Widens it to what the service is known to take. */
  Window widenTo(int calls) {
    limit = Math.max(limit, calls);
    return this;
  }

  /**
   * Makes a line's window follow the one for its action's new calls, or a slow service would keep
   * it far too narrow. Retries may add half of that one's width, and others a quarter of its calls.
   */
  void follow(Window newCalls, boolean retries) {
    lender = newCalls.fixed || fixed ? null : newCalls;
    holdsRetries = retries;
  }

  private double lent() {
    return lender == null ? 0 : holdsRetries ? lender.limit / 2 : lender.inFlight / 4.0;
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
    // A call that began in the millisecond of those written off would end as one of them.
    if (bytes >= MOST_BYTES || now <= writtenOffAt) {
      return 0;
    }
    int width = (int) (limit + lent() * Math.min(1, limit / initial));
    if (limit >= 1 && inFlight >= width && overdue(now) > 0 && isSlow(now - lastSample)) {
      writeOff();
    }
    if (limit >= 1) {
      return Math.max(0, width - inFlight);
    }
    // Probes that hang must neither pile up nor hide a recovery until they time out.
    return now - lastStart >= probes.everyMillis + probes.laterMillis * inFlight ? 1 : 0;
  }

  /**
   * It is full, and the service has fallen silent. Calls that hang would keep it full until they
   * time out, and then close it, long after the service had recovered. So it closes now, as TCP's
   * does at a time-out, and forgets them.
   */
  private void writeOff() {
    writtenOffAt = lastStart;
    writtenOff += inFlight;
    limit = sumOfStarts = inFlight = 0;
  }

  /** Whether it is full because the service has been failing, or is slower than usual. */
  boolean congested(long now) {
    return room(now) == 0 && (limit < initial || overdue(now) > 0);
  }

  /** The calls in flight, if on average they have taken much longer than usual, or else 0. */
  private int overdue(long now) {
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
    return hanging(now) == writtenOff && !failsOften();
  }

  private boolean failsOften() {
    return failingShare() >= 1 / (1 + OVERLOAD_COST);
  }

  /** Whether a call that began now may well fail. Old failures do not show it. */
  boolean ailing(long now) {
    return failsOften() && now - lastFailure < 1000;
  }

  /**
   * The calls in flight if the service has become slow, and any that were written off. A few that
   * hang among prompt answers make the rest seem overdue, but are only the service's tail.
   */
  int hanging(long now) {
    boolean mostlyPrompt = 2 * Integer.bitCount(slow) < Integer.SIZE && !isSlow(now - lastPrompt);
    return (mostlyPrompt ? 0 : overdue(now)) + writtenOff;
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
    judge(began, now, ending);
    left(began, weight);
  }

  /** A call is no longer in flight, whether or not it has shown anything of the service. */
  void left(long began, int weight) {
    bytes -= BYTES_PER_CALL + weight;
    if (began <= writtenOffAt) {
      writtenOff--;
      return;
    }
    if (--inFlight < 0) {
      throw new IllegalStateException("More calls have ended than began");
    }
    sumOfStarts -= began;
  }

  private void judge(long began, long now, Ending ending) {
    if (began <= writtenOffAt) {
      if (!(ending instanceof Ending.Failed)) {
        limit++;
        learn(now - began, now);
      }
      return;
    }
    failures <<= 1;
    slow = slow << 1 | (isSlow(now - began) ? 1 : 0);
    lastPrompt = isSlow(now - began) ? lastPrompt : now;
    if (fixed) {
      failures = 0;
    } else if (ending instanceof Ending.Failed failed) {
      failures |= 1;
      lastFailure = now;
      narrow(failed.cause() == Ending.Cause.OVERLOAD ? OVERLOAD_COST : FAILURE_COST);
    } else {
      if (limit < initial || (limit < HEADROOM * inFlight && !isSlow(now - began))) {
        limit++;
      } else if (limit > initial) {
        limit = Math.max(initial, limit - 1.0 / HEADROOM);
      }
      // New calls may all be refused for the backlog's sake, and so never find the service well.
      if (lender != null && lender.closed() && !lender.isSlow(now - began)) {
        lender.limit = 1;
      }
      learn(now - began, now);
    }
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
