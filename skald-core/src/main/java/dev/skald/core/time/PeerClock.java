package dev.skald.core.time;

/** What a replica knows of a peer's two clocks. Moments are by its own monotonic clock. */
final class PeerClock {
  static final int NO_STAMP = 0;
  static final long UNKNOWN = Long.MIN_VALUE;

  /** How long a tight ceiling is preferred to the looser ones that follow it. */
  static final long KEEP_MILLIS = 1000;

  // Its wall and monotonic clocks, in the last frame from it.
  long reading = UNKNOWN;
  int stamp = NO_STAMP;
  long heardAt;

  /** When the readings behind the ceilings were asked for. */
  long askedAt = UNKNOWN;

  /** When the latest round trip began, though an earlier one may have given tighter ceilings. */
  long lastAskedAt = UNKNOWN;

  /** Whether our monotonic clock may have stood still since then. */
  boolean outdated;

  // The most that each of its clocks can be ahead of our monotonic one.
  private long mostAhead = UNKNOWN;
  private int stampMostAhead;

  /** The least that its monotonic clock was ahead of ours, at the last {@link #mark}. */
  private long stampLeastAhead = UNKNOWN;

  /** Whether {@link #ceiling} holds. */
  boolean bounded() {
    return askedAt != UNKNOWN && !outdated;
  }

  /** Its wall clock is at least this. */
  long floor(long at) {
    return reading == UNKNOWN ? UNKNOWN : reading + at - heardAt;
  }

  /** Its wall clock is at most this. */
  long ceiling(long at) {
    return askedAt == UNKNOWN ? UNKNOWN : at + mostAhead;
  }

  /** Its latest readings were taken after {@code asked}. */
  void bound(long asked) {
    lastAskedAt = Math.max(lastAskedAt, asked);
    long ahead = reading - asked;
    boolean steppedOn = reading - heardAt > mostAhead;
    if (outdated
        || steppedOn
        || (asked >= askedAt && (ahead <= mostAhead || asked - askedAt > KEEP_MILLIS))) {
      mostAhead = ahead;
      stampMostAhead = stamp - (int) asked;
      askedAt = asked;
      outdated = false;
    }
  }

  /** How far its two clocks have leapt alike past their ceilings, as when ours stood still. */
  long commonLeap(long toleranceMillis) {
    long wall = bounded() ? floor(heardAt) - ceiling(heardAt) : 0;
    int monotonic = stamp - (int) heardAt - stampMostAhead;
    return Math.abs((int) (wall - monotonic)) < toleranceMillis ? wall : 0;
  }

  /** Starts {@link #keptPace}, if it has been heard since {@code freshFrom}. */
  void mark(long freshFrom) {
    stampLeastAhead = bounded() && heardAt >= freshFrom ? stamp - (int) heardAt : UNKNOWN;
  }

  /** Whether its monotonic clock has kept within so much of ours since {@link #mark}. */
  boolean keptPace(long millis) {
    return stampLeastAhead != UNKNOWN && Math.abs(stampMostAhead - stampLeastAhead) <= millis;
  }
}
