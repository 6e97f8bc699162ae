package dev.skald.core.time;

import static dev.skald.core.time.ShardClock.DISPUTE_MILLIS;
import static dev.skald.core.time.ShardClock.HIDDEN_MILLIS;
import static dev.skald.core.time.ShardClock.TOLERANCE_MILLIS;

/** What a replica knows of a peer's two clocks. Moments are by its own monotonic clock. */
final class PeerClock {
  static final int NO_STAMP = 0;
  static final long UNKNOWN = Long.MIN_VALUE;

  /** How long a tight ceiling is preferred to the looser ones that follow it. */
  static final long KEEP_MILLIS = 1000;

  /** A link that has been slow for one or two such periods is taken to be long. */
  private static final long PERIOD_MILLIS = 5000;

  /** Two sound clocks drift apart by less than one part in this many. */
  private static final long DRIFT_PARTS = 1000;

  // Its wall and monotonic clocks, in the last frame from it.
  long reading = UNKNOWN;
  int stamp = NO_STAMP;
  long heardAt;

  // Its wall clock in the last frame that ended a round trip, and when that came.
  long answer = UNKNOWN;
  long answeredAt;

  /** When the readings behind the ceilings were asked for. */
  long askedAt = UNKNOWN;

  /** When the latest round trip began, though an earlier one may have given tighter ceilings. */
  long lastAskedAt = UNKNOWN;

  /** Whether our monotonic clock may have stood still since then, or its wall clock been set. */
  boolean outdated;

  /** How far its readings have leapt past the ceilings since then, as last reported, or 0. */
  long leap;

  /** See {@link ShardClock#hasHeardUs}. */
  boolean heardUs;

  // When its echoes became slow, unless they are quick, and the round trip that they take now.
  private long slowSince = UNKNOWN;
  private long slowRoundTrip;

  // The longest round trip of the last slow spell, and when its last one ended.
  private long slowest;
  private long slowUntil = UNKNOWN;

  // The shortest round trips of this period and the last, and when this one began.
  private long leastRoundTrip = Long.MAX_VALUE;
  private long leastBefore = Long.MAX_VALUE;
  private long periodFrom;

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

  /** Whether its latest reading is above its ceiling, or the first for so long that it may be. */
  boolean hasStepped(long toleranceMillis, long freshMillis) {
    return answer == UNKNOWN
        || heardAt - answeredAt > freshMillis
        || reading > ceiling(heardAt) + toleranceMillis;
  }

  /**
   * Whether its latest reading is that far below its last answer's floor, or the first for long.
   */
  boolean hasSteppedBack(long toleranceMillis, long freshMillis) {
    return answer == UNKNOWN
        || heardAt - answeredAt > freshMillis
        || reading < answer + heardAt - answeredAt - toleranceMillis;
  }

  /** Its latest readings were taken after {@code asked}. */
  void bound(long asked) {
    lastAskedAt = Math.max(lastAskedAt, asked);
    answer = reading;
    answeredAt = heardAt;
    long ahead = reading - asked;
    boolean steppedOn = reading - heardAt > mostAhead;
    if (outdated
        || steppedOn
        || (asked >= askedAt && (ahead <= mostAhead || asked - askedAt > KEEP_MILLIS))) {
      mostAhead = ahead;
      stampMostAhead = stamp - (int) asked;
      askedAt = asked;
      outdated = false;
      leap = 0;
    }
  }

  /**
   * Gives up a ceiling that its latest reading, taken after {@code asked}, is far below. A fast
   * clock that has been set would otherwise pass for a right one at the end of a slow link.
   */
  void doubtIfSetBack(long asked) {
    outdated |= bounded() && reading - asked < mostAhead - DISPUTE_MILLIS;
  }

  /**
   * Takes a frame's readings, and gives how long they newly show that our clocks may have stood
   * still, or 0. A wall clock that is past its ceiling shows that, unless its monotonic clock shows
   * that ours kept pace. So only a peer that has not restarted can clear us.
   *
   * @param latestKnown the highest ceiling of any clock, which stands in if its own does not hold
   */
  long hear(long newReading, int newStamp, long at, long latestKnown) {
    long reported = leap > 0 ? floor(at) : UNKNOWN;
    reading = newReading;
    stamp = newStamp;
    heardAt = at;
    if (ranOn()) {
      return 0;
    }
    boolean proven = provesSuspension();
    long ceiling = proven ? ceiling(at) : latestKnown;
    long slack = proven ? slack() : 2 * TOLERANCE_MILLIS;
    if (reading <= Math.max(ceiling, reported) + slack) {
      return 0;
    }
    leap = reading - ceiling;
    return leap;
  }

  /** Whether both of its clocks are past their ceilings by as much, which no step explains. */
  boolean provesSuspension() {
    return (bounded() || (leap > 0 && askedAt != UNKNOWN))
        && Math.abs((int) (reading - ceiling(heardAt)) - stampLead()) < DISPUTE_MILLIS;
  }

  /** Whether its stamp is of the same run, and shows that our monotonic clock has kept pace. */
  private boolean ranOn() {
    return askedAt != UNKNOWN && stampLead() <= slack() && stampLead() >= -Stopwatch.SLACK_MILLIS;
  }

  /** How far its monotonic clock is past its ceiling. It is random if the peer has restarted. */
  private int stampLead() {
    return stamp - (int) heardAt - stampMostAhead;
  }

  /** How far a sound clock may have come to pass its ceiling. */
  private long slack() {
    return Math.min(TOLERANCE_MILLIS + (heardAt - askedAt) / DRIFT_PARTS, DISPUTE_MILLIS);
  }

  /**
   * Takes the round trip that its last frame shows, or UNKNOWN. A suspension of the peer lengthens
   * that, until it hears from us again. So a long one counts only if it began after we first saw
   * one as long.
   */
  void echoed(long roundTrip) {
    if (roundTrip != UNKNOWN) {
      time(roundTrip);
    }
    if (roundTrip > HIDDEN_MILLIS) {
      slowest = slowSince == UNKNOWN ? roundTrip : Math.max(slowest, roundTrip);
      slowUntil = heardAt;
    }
    if (roundTrip <= HIDDEN_MILLIS) {
      heardUs = roundTrip != UNKNOWN;
      slowSince = UNKNOWN;
    } else if (slowSince == UNKNOWN || roundTrip > slowRoundTrip + HIDDEN_MILLIS) {
      heardUs = false;
      slowSince = heardAt;
      slowRoundTrip = roundTrip;
    } else {
      heardUs = heardAt - roundTrip >= slowSince;
      slowRoundTrip = Math.min(slowRoundTrip, roundTrip);
    }
  }

  /** The longest round trip of a slow spell that lasted until then at least, or 0. */
  long slowestSince(long from) {
    return slowUntil >= from ? slowest : 0;
  }

  private void time(long roundTrip) {
    if (leastRoundTrip == Long.MAX_VALUE || heardAt - periodFrom >= PERIOD_MILLIS) {
      leastBefore = leastRoundTrip;
      leastRoundTrip = roundTrip;
      periodFrom = heardAt;
    }
    leastRoundTrip = Math.min(leastRoundTrip, roundTrip);
  }

  /**
   * The shortest round trip of late, less the time for which it held the frame, if any is known.
   */
  long leastRoundTrip() {
    return Math.min(leastRoundTrip, leastBefore);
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
