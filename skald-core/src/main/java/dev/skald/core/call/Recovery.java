package dev.skald.core.call;

/**
 * The time after a fault in which all calls are paced. Calls that a fault kept away come back, and
 * many can't be told from new ones, since their clients waited outside the cluster. But their
 * number is known: it is how many have been <em>missing</em> from the normal rate. So a rush counts
 * as new demand only once it has made up for them, or has lasted for {@link #MILLIS}.
 *
 * <p>Pacing makes a backlog of its own, so a backlog alone must never keep a recovery going. And as
 * the normal rate is only an estimate, no recovery paces for more than {@link #MOST_SECONDS}.
 */
final class Recovery {
  /** What the manual promises: higher demand that lasts this long is served in full. */
  static final long MILLIS = 10_000;

  static final int MOST_SECONDS = 60;

  /** This many seconds of missing calls make an outage, after which only time proves anything. */
  private static final double OUTAGE_SECONDS = 2;

  /** Clients that have stayed away for the default deadline are no longer waited for. */
  private static final double MOST_MISSING_SECONDS = 30;

  private final Demand demand;
  private boolean active;
  private boolean outage;
  private double missing;
  private int seconds;

  // Times on the loop's clock.
  private long countedUntil;
  private long endsAt;

  Recovery(Demand demand, long now) {
    this.demand = demand;
    countedUntil = now;
    endsAt = Long.MIN_VALUE;
  }

  boolean active() {
    return active;
  }

  /** Whether so many calls have been missing that recent seconds say nothing of the normal rate. */
  boolean afterOutage() {
    return outage;
  }

  /** What the next leader must expect to come back. It is enough to tell it of an outage. */
  double missing() {
    return active ? Math.max(missing, outage ? OUTAGE_SECONDS * demand.normalRate() : 0) : 0;
  }

  /**
   * Something has been held up since that time. That begins a recovery if calls are missing. A busy
   * cluster is late too, but it keeps the calls coming.
   *
   * @param stuck the calls that were counted, but have not reached the service
   */
  void heldUp(long since, double stuck, long now) {
    // The calls that did come are random, and may be three standard deviations short by chance.
    begin(since, stuck, 3, now);
  }

  /** The loop has not run since that time, so it is no chance if calls are missing. */
  void stoodStill(long since, long now) {
    begin(since, 0, 0, now);
  }

  private void begin(long since, double stuck, int deviations, long now) {
    // An earlier recovery has answered for all that went before its end.
    long from = active ? since : Math.max(since, endsAt);
    double found = demand.missingSince(from, now) + stuck;
    if (found <= margin() + deviations * Math.sqrt(demand.countSince(from, now))) {
      return;
    }
    demand.recall(from, now);
    countUntil(now);
    missing = active ? Math.max(missing, found) : found;
    endsAt = active ? endsAt : now + MILLIS;
    active = true;
    countUntil(now);
  }

  /** A call has come, and has been counted as demand. */
  void arrived() {
    missing--;
  }

  /** {@code waiting} says whether any call is waiting for the budget. */
  void advance(long now, boolean waiting) {
    if (!active) {
      return;
    }
    countUntil(now);
    // Beyond the margin and two standard deviations, the rush is more than a return.
    double least = waiting ? -margin() - 2 * Math.sqrt(demand.normalRate()) : margin();
    if (missing < least && !outage) {
      end(now);
    }
  }

  private void end(long now) {
    active = outage = false;
    seconds = 0;
    endsAt = now;
  }

  /**
   * While calls are missing, their clients may be waiting for a {@code backlog} to end, and they
   * are not back while calls stay few. Any other second runs a recovery's time down.
   */
  void secondEnded(long now, boolean backlog) {
    if (!active) {
      return;
    }
    countUntil(now);
    double rate = demand.normalRate();
    double excess = demand.inSecond(1, now) - rate;
    // Clients that each wait for an answer catch up at the pace itself, which proves nothing.
    if (missing > 0 && backlog && excess < rate / 2) {
      endsAt = now + MILLIS;
    } else if (missing > 0 && excess < -margin() && missing < (MOST_MISSING_SECONDS - 1) * rate) {
      endsAt = Math.min(endsAt + 1000, now + MILLIS);
    }
    seconds++;
    // Demand has lasted beyond that time only once a whole later second has shown it.
    if (now - 1000 >= endsAt || seconds >= MOST_SECONDS) {
      end(now);
    }
  }

  private void countUntil(long now) {
    double rate = demand.normalRate();
    missing = Math.min(missing + rate * (now - countedUntil) / 1000, MOST_MISSING_SECONDS * rate);
    countedUntil = now;
    outage |= active && missing >= OUTAGE_SECONDS * rate;
  }

  /** So few calls more or less make no surge. */
  private double margin() {
    return demand.normalRate() * Pacer.HOLD_UP_MILLIS / 1000;
  }
}
