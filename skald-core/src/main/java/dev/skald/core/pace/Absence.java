package dev.skald.core.pace;

/**
 * Notices that a steady load has stopped altogether. Its clients have then probably been cut off,
 * and will bring all that they have missed. They are awaited for half as long as the load had
 * lasted, so a load that comes in batches never is. See journal/one-ceiling.md.
 */
final class Absence {
  private static final long SHORTEST_MILLIS = 1000;

  private long steadySince;
  private long lastCallAt;

  /** For how long the clients have been away, or were if they are back. It is 0 for no absence. */
  private long millis;

  Absence(long now) {
    steadySince = lastCallAt = now;
  }

  void called(long now) {
    steadySince = now - lastCallAt > SHORTEST_MILLIS ? now : steadySince;
    lastCallAt = now;
    millis = isOutage() ? millis : 0;
  }

  /** Whether so many calls a second, and none of late, mean more than chance. */
  boolean shows(double normal, long now) {
    long quiet = now - lastCallAt;
    return quiet > SHORTEST_MILLIS && normal * quiet / 1000 >= NormalRate.MISSED_WHEN_IDLE;
  }

  /** Says whether to go on waiting for them, which is for no longer than {@code mostMillis}. */
  boolean await(long mostMillis, long now) {
    long quiet = now - lastCallAt;
    millis = quiet < Math.min(mostMillis, (lastCallAt - steadySince) / 2) ? quiet : 0;
    return millis > 0;
  }

  long millis() {
    return millis;
  }

  /** A shorter one may well be a lull, and only keeps the rate from fading. */
  boolean isOutage() {
    return millis >= ServicePace.OUTAGE_MILLIS;
  }

  /** The rate of so many calls, which have come since the absence. */
  double rateSince(long calls, long now) {
    return 1000.0 * calls / Math.max(1, now - steadySince);
  }

  void end() {
    millis = 0;
  }
}
