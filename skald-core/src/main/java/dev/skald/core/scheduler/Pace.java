package dev.skald.core.scheduler;

/**
 * How fast a host does one kind of background work. The rate rises for as long as live work seldom
 * waits, falls as soon as it often does, and never goes under a floor. Any thread may use it, with
 * the time of the host's loops.
 *
 * <p>It is for work whose cost the {@link Scheduler} can't charge, since that falls on sockets, on
 * the disk or on later turns. Whatever it costs there shows as waits.
 */
public final class Pace {
  /** The rate holds steady while live work is kept waiting for this share of the time. */
  private static final double TOLERATED_WAITING = 0.08;

  /** With no waiting, the rate grows by a factor of e in this time. Waits show more slowly. */
  private static final double RISE_MILLIS = 1500;

  /** It falls up to this many times as fast as it rises. */
  private static final double STEEPEST_FALL = 5;

  /** After so long unused, what it had learned no longer counts. */
  private static final long FORGET_MILLIS = 2000;

  /** An idle host then begins at this many times the floor. */
  private static final double IDLE_START = 16;

  /** Only so much unused time is saved up. */
  private static final long BURST_MILLIS = 20;

  private final HostLoad host;
  private final double floor;
  private boolean begun;
  private long updatedAt;
  private double perMilli;

  /** What may be done at once or, if it is negative, what has been promised beyond that. */
  private double balance;

  /** When it last held work back. A rate that is not in use proves nothing, and must not rise. */
  private long limitedUntil;

  Pace(HostLoad host, double floorPerSecond) {
    this.host = host;
    floor = floorPerSecond / 1000;
  }

  /** Books that much work behind all that has been booked, and says how long it must wait. */
  public synchronized long book(long amount, long now) {
    long wait = waitMillis(now);
    balance -= amount;
    return wait;
  }

  /** How long work would wait if it were booked now. Ask only when there is some. */
  public synchronized long waitMillis(long now) {
    advance(now);
    if (balance >= 0) {
      return 0;
    }
    long wait = (long) Math.ceil(-balance / perMilli);
    limitedUntil = now + wait + BURST_MILLIS;
    return wait;
  }

  /** Whether live work waits so often that the rate is falling, or is at its floor. */
  public boolean yielding() {
    return host.waiting() > TOLERATED_WAITING;
  }

  private void advance(long now) {
    long elapsed = Math.max(0, now - updatedAt);
    if (!begun || (elapsed > FORGET_MILLIS && now > limitedUntil)) {
      perMilli = floor * Math.pow(IDLE_START, host.spare());
      balance = 0;
      begun = true;
      limitedUntil = updatedAt = now;
    } else if (elapsed > 0) {
      balance = Math.min(balance + elapsed * perMilli, BURST_MILLIS * perMilli);
      double trend = Math.max(-STEEPEST_FALL, 1 - host.waiting() / TOLERATED_WAITING);
      long millis = trend < 0 ? elapsed : Math.clamp(limitedUntil - updatedAt, 0, elapsed);
      perMilli = Math.max(floor, perMilli * Math.exp(trend * millis / RISE_MILLIS));
      updatedAt = now;
    }
  }
}
