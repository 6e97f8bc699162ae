package dev.skald.core.call;

/**
 * Tells the burst after a stall from an honest one, by the dip before it. From the first sign of a
 * stall, it compares a shard's first attempts at one service with their normal rate.
 */
final class Shortfall {
  /** So many seconds of missing calls are no surge, even if they all come at once. */
  private static final double HARMLESS_SECONDS = 0.25;

  /** A dip is put down to a stall only this soon after a sign of one. */
  private static final long BLAME_MILLIS = 200;

  /** Calls that are still missing this long after the stall are not coming. */
  private static final long PATIENCE_MILLIS = 3000;

  /** Demand at this multiple of the normal rate is more than catching up could ever serve. */
  private static final double BURST = 1.4;

  private final LastSecond lastSecond;
  private final long knownSince;
  private long stalledAt;
  private boolean catchingUp;

  // The account: so many calls were made since then.
  private long since;
  private long made;

  /** Calls made before {@code knownSince} were another leader's, and are not known. */
  Shortfall(long knownSince) {
    this.knownSince = knownSince;
    lastSecond = new LastSecond(knownSince);
    stalledAt = knownSince - PATIENCE_MILLIS;
  }

  /** Whether a stall has held up calls, and they have not all been made yet. */
  boolean catchingUp() {
    return catchingUp;
  }

  /** Some of the shard's work has been waiting for {@code millis}, which is unusually long. */
  void stalled(long now, long millis) {
    if (!catchingUp && now - stalledAt > BLAME_MILLIS) {
      openAccount(now, Math.max(1000, millis));
    }
    stalledAt = now;
  }

  private void openAccount(long now, long millisBack) {
    lastSecond.advance(now);
    since = Math.max(knownSince, now - millisBack);
    made = lastSecond.count();
  }

  void made(long now) {
    lastSecond.allowed(1);
    lastSecond.made(now, 1);
    made++;
  }

  void advance(long now, int normal, int waiting) {
    double missing = normal * (now - since) / 1000.0 - made;
    if (catchingUp) {
      catchingUp = waiting > 0 || (missing > 0 && now - stalledAt < PATIENCE_MILLIS);
    } else if (now - stalledAt <= BLAME_MILLIS) {
      catchingUp = missing > HARMLESS_SECONDS * normal;
      if (missing < 0) {
        // An old surplus must not hide a new dip.
        openAccount(now, 1000);
      }
    }
    catchingUp = catchingUp && !isBurst(now, normal, waiting);
  }

  /** Something stricter has taken over. */
  void forget() {
    catchingUp = false;
  }

  /**
   * A stall only moves calls within the time of the account. So if there are too many for all of
   * that time, beyond what chance could add, the service would have had a burst in any case.
   */
  private boolean isBurst(long now, int normal, int waiting) {
    double calls = made + waiting;
    return calls - 2 * Math.sqrt(calls) > BURST * normal * Math.max(1, (now - since) / 1000.0);
  }
}
