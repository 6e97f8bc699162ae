package dev.skald.core.call;

/**
 * Decides how fast one shard may call one service. New calls are held back only when a backlog
 * would otherwise hit the service all at once: in a recovery from a failure, and in the shorter
 * catching up after a stall.
 */
final class Pacer {
  /** What an attempt is, as far as pacing goes. */
  enum Kind {
    /** A call that has only just been added. */
    NEW,
    /** A first attempt that has had to wait, or an undo. */
    LATE,
    RETRY
  }

  /** The pace, and the ceiling for any one second, as multiples of the normal rate. */
  private static final double PACE = 1.38;

  private static final double CEILING = 1.41;

  // In seconds at that pace: what may go at once, and how much of that is kept for new calls.
  private static final double BURST = 0.085;
  private static final double RESERVE = 0.05;

  /** A quiet shard's calls come in clumps by chance, and would otherwise wait for each other. */
  private static final double LEAST_BURST = 3;

  /** A recovery ends after this long with no trouble, backlog or refusal. */
  private static final long QUIET_MILLIS = 3000;

  /** Under this many calls a second, from the shard or the cluster, there is no rate to go by. */
  private static final double LEAST_FOR_A_SHARD = 3;

  private static final double LEAST_FOR_THE_CLUSTER = 30;

  /** Retries that fail may use this share of the normal rate, plus a trickle. */
  private static final double RETRY_SHARE = 0.25;

  private static final double RETRY_TRICKLE = 5;

  /** How much of its hope for a service a shard keeps, after each second of trouble or backlog. */
  private static final double HOPE_KEPT = 0.85;

  final Traffic traffic;
  private final double leastNormal;
  private final double limitShare;
  private final Bucket calls;
  private final Bucket retries;
  private final LastSecond lastSecond;
  private final Shortfall shortfall;
  private long secondEnd;
  private boolean recovering;
  private long troubledAt;
  private double capacity;

  /**
   * @param share the shard's part of all hashes
   * @param limit the service's own limit a second, or 0. It takes the place of pacing.
   * @param idleMillis how long the shard has gone without a leader's work
   */
  Pacer(double share, int limit, int normal, long now, long idleMillis) {
    traffic = new Traffic(normal);
    traffic.owe(idleMillis / 1000.0);
    shortfall = new Shortfall(now - idleMillis);
    leastNormal = Math.max(LEAST_FOR_A_SHARD, share * LEAST_FOR_THE_CLUSTER);
    limitShare = share * limit;
    calls = new Bucket(now, 0);
    retries = new Bucket(now, RETRY_TRICKLE);
    lastSecond = new LastSecond(now);
    secondEnd = now + 1000;
    capacity = hopedCapacity();
  }

  boolean recovering() {
    return recovering;
  }

  boolean paced() {
    return recovering || shortfall.catchingUp();
  }

  /** The calls a second that the service can be expected to settle. */
  double capacity() {
    return capacity;
  }

  /** Begins a recovery, or prolongs it. */
  void trouble(long now) {
    recovering = hasPace();
    troubledAt = now;
  }

  /** Keeps a recovery from ending, but begins none. */
  void prolong(long now) {
    troubledAt = now;
  }

  /** A load that was still climbing has no normal rate to be held to, so it only catches up. */
  void outage(long now) {
    if (recovering || !traffic.climbing()) {
      trouble(now);
    }
  }

  void stalled(long now, long millis) {
    shortfall.stalled(now, millis);
  }

  /** The client will be back, so the recovery is not over. */
  void refused(long now, int owner) {
    traffic.refused(owner);
    if (paced()) {
      trouble(now);
    }
  }

  /**
   * @param waiting how many calls have never been made
   * @param backlog how many calls have been kept waiting
   * @param crowded whether the service has so many calls that it may be what they wait for
   */
  void advance(long now, int waiting, int backlog, boolean crowded) {
    if (recovering || !hasPace()) {
      shortfall.forget();
    } else {
      shortfall.advance(now, traffic.normal(), waiting);
    }
    troubledAt = backlog > 0 ? now : troubledAt;
    if (now >= secondEnd) {
      secondEnd = now + 1000;
      int settled = traffic.settled();
      boolean troubled = traffic.endSecond(paced(), backlog, crowded);
      if (troubled) {
        trouble(now);
      }
      recovering &= now - troubledAt < QUIET_MILLIS;
      double hope = troubled || backlog > 0 ? HOPE_KEPT * capacity : hopedCapacity();
      capacity = Math.max(settled, hope);
    }
    double retryRate = RETRY_TRICKLE + RETRY_SHARE * traffic.normal();
    calls.fill(now, pace(), Math.max(LEAST_BURST, 1 + BURST * pace()));
    retries.fill(now, retryRate, retryRate);
    lastSecond.advance(now);
  }

  private boolean hasPace() {
    return limitShare == 0 && traffic.normal() >= leastNormal;
  }

  private double pace() {
    return PACE * traffic.normal();
  }

  private double hopedCapacity() {
    return Math.max(pace(), limitShare > 0 ? limitShare : leastNormal);
  }

  /**
   * How many such attempts may begin now. Even with no recovery, retries get only what new calls
   * leave over, since a new leader repeats all that was in flight.
   */
  int room(Kind kind, boolean usesReserve) {
    double room = kind == Kind.RETRY ? retries.tokens() : Integer.MAX_VALUE;
    if (paced() || (kind == Kind.RETRY && hasPace())) {
      double underCeiling = Math.rint(CEILING * traffic.normal()) - lastSecond.count();
      int reserve = usesReserve ? 0 : (int) (RESERVE * pace());
      room = Math.min(room, Math.min(calls.tokens(), underCeiling) - reserve);
    }
    return (int) Math.max(0, room);
  }

  /** Whether the retry budget would allow one now. */
  boolean affordsRetry() {
    return retries.tokens() >= 1;
  }

  void began(boolean retry) {
    calls.take();
    lastSecond.allowed(1);
    if (retry) {
      retries.take();
    } else {
      traffic.firstAttempt();
    }
  }

  void launched(long now, boolean retry) {
    lastSecond.made(now, 1);
    if (!retry) {
      shortfall.made(now);
    }
  }

  void ended(boolean retry, boolean settled) {
    traffic.ended(settled);
    if (retry && settled) {
      retries.giveBack();
    }
  }
}
