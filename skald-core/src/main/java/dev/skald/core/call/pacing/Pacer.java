package dev.skald.core.call.pacing;

/**
 * Keeps a fault from becoming a surge at one service, as far as one shard's calls go.
 *
 * <p>Retries and held-back calls get only the room that new calls leave under a {@link Ceiling},
 * which is a multiple of the {@link NormalRate}. Clients that waited out a fault look new, so a
 * fault is followed by a <em>recovery</em>, of a multiple of its length, in which new calls keep
 * under the ceiling too. Those that find no room are held back, so that newer ones pass them.
 *
 * <p>A <em>quiet</em> shard makes so few calls that the ceiling holds only for many shards
 * together. So each takes its turns, and ends its recovery, at a moment of its own.
 */
public final class Pacer {
  /** A shorter hold-up is no fault, since the rush after it adds only a quarter to its second. */
  public static final long HOLD_UP_MILLIS = 250;

  /** A hold-up that lasts this long is an outage. */
  private static final long OUTAGE_MILLIS = 3000;

  private static final long LONGEST_RECOVERY_MILLIS = 60_000;

  private static final double CEILING = 1.5;
  private static final double CEILING_AFTER_OUTAGE = 2;

  /** A recovery lasts this many times as long as its ceiling needs to make up for the fault. */
  private static final double SLACK = 2;

  /** Clients that were turned away take this long to come back, however short the fault. */
  private static final long RETURN_MILLIS = 2000;

  /** If no call has had to wait for this long, all clients are back or have given up. */
  private static final long SETTLED_MILLIS = 10_000;

  /** Calls are a burst once they average this many times the normal rate since the fault began. */
  private static final double BURST = 1.1;

  /** A service that has no room is at fault if it gets less than this part of its normal rate. */
  private static final double STARVED = 0.75;

  /** Retries that fail may add this part of the normal rate. */
  private static final double FAILED_RETRIES = 0.25;

  /** A service that gets fewer calls a second than this is not paced. */
  private static final double LEAST_FOR_THE_CLUSTER = 30;

  /** A quiet shard uses this part of the room above its rate, and leaves the rest to chance. */
  private static final double QUIET_ROOM = 0.8;

  /** Under a lower ceiling, the few calls that chance brings together would miss deadlines. */
  private static final double LOWEST_CEILING = 0.2;

  /** The calls a second that a backlog is first expected to get, if no more is known. */
  private static final double LEAST_EXPECTED = 3;

  /** With no fault, a quiet shard's retries are not paced while it has no more than this. */
  private static final int STRAY_RETRIES = 1;

  /** Chance seldom lets a quiet shard's new calls take its whole pace for this long. */
  private static final long CROWDED_OUT_MILLIS = 2000;

  /**
   * What a leader leaves for the next.
   *
   * @param recoveryMillis what is left of a recovery, or 0
   */
  public record State(double normalRate, long recoveryMillis, boolean afterOutage) {
    static final State NONE = new State(0, 0, false);
  }

  public final Ceiling ceiling;

  private final NormalRate normal;
  private final double share;
  private final boolean limited;

  /** Where the shard's turns fall among other shards', from 0 to 1. */
  private final double phase;

  /** Whether it has more than stray retries, or what is left of those or of a recovery. */
  private boolean draining;

  /** When a retry or a held-back call last went. */
  private long heldWentAt = Long.MIN_VALUE;

  // This second. All times are on the loop's clock.
  private long secondEnd;
  private int calls;
  private boolean disturbed;
  private boolean serviceSlow;
  private boolean serviceFull;

  /** The new calls of the last second, if they were not paced and passed the ceiling, or else 0. */
  private int lastBurst;

  /** For how long the service, or an outage's missing clients, have kept calls few. */
  private long starvedMillis;

  // The recovery, and the new calls that have come during it.
  private boolean recovering;
  private boolean afterOutage;
  private long faultBegan;
  private long longestFault;
  private long endsAt;
  private long settlesAt;
  private long callsSinceFault;

  /** Whether this second has shown a burst, which then explains any refusals. */
  private boolean bursting;

  /** Work that arose before this has been delayed by a fault. */
  private long delayedUntil = Long.MIN_VALUE;

  /** When the last call that a fault delayed joined the backlog, unless a burst has followed. */
  private long lastDelayedAt = Long.MIN_VALUE;

  private long silenceMillis;

  /** How many more retries may be expected to fail. */
  private double failures;

  private long advancedAt;

  /**
   * @param gapMillis how long the shard went without a leader
   * @param share the shard's part of all hashes
   * @param phase the part of all hashes that come before the shard's
   * @param limited whether the service has a declared limit, which takes the place of pacing
   */
  public Pacer(State saved, long gapMillis, double share, double phase, boolean limited, long now) {
    this.phase = phase;
    this.share = share;
    this.limited = limited;
    normal = new NormalRate(saved.normalRate);
    ceiling = new Ceiling(now);
    secondEnd = now + 1000;
    advancedAt = now;
    if (saved.recoveryMillis > 0) {
      recover(saved.recoveryMillis, saved.recoveryMillis, now);
      afterOutage = recovering && saved.afterOutage;
    }
    heldUp(gapMillis, now);
    advance(now);
  }

  private double rateToSave() {
    if (normal.quiet()) {
      return hasRate() ? normal.perSecond() : 0;
    }
    return (double) Math.round(normal.perSecond());
  }

  public State state(long now) {
    return new State(rateToSave(), recovering ? Math.max(1, endsAt - now) : 0, afterOutage);
  }

  /** Whether there is a ceiling at all. */
  public boolean applies() {
    return hasRate() && (!normal.quiet() || recovering || draining);
  }

  private boolean hasRate() {
    return !limited && normal.reaches(share * LEAST_FOR_THE_CLUSTER);
  }

  private double factor() {
    return afterOutage ? CEILING_AFTER_OUTAGE : CEILING;
  }

  /**
   * Shards that a fault has left with under a call each need only spread those over the time in
   * which the ceiling makes up for it, however low their rates.
   */
  private double lowestCeiling() {
    return recovering && normal.quiet()
        ? Math.max(LOWEST_CEILING, normal.perSecond() + (factor() - 1) * 1000 / longestFault)
        : LOWEST_CEILING;
  }

  /** The calls a second that a backlog can expect at first. It is never 0. */
  public double pace() {
    return Math.max(ceiling.pace(), Math.max(LEAST_EXPECTED, share * LEAST_FOR_THE_CLUSTER));
  }

  public boolean recovering() {
    return recovering;
  }

  public boolean hasRoomForNew() {
    return !recovering || ceiling.hasRoomForNew();
  }

  public boolean hasRoomForHeld() {
    return !applies() || ceiling.hasRoomForHeld();
  }

  /**
   * Whether a held-back call that is owed a turn may take it above the ceiling. On quiet shards
   * such turns would come just when chance brings the most new calls, so they wait a while.
   */
  public boolean heldMayExceed(long now) {
    return !recovering && (!normal.quiet() || heldWentAt <= now - CROWDED_OUT_MILLIS);
  }

  public void heldWent(long now) {
    heldWentAt = now;
  }

  /** Whether a retry that has that chance of failing may go, as far as that chance matters. */
  public boolean hasRoomForRetry(double chance) {
    return chance < FAILED_RETRIES || failures > 0 || !applies() || normal.quiet();
  }

  public void retried(double chance) {
    failures = Math.max(-1, failures - chance);
  }

  /** Whether so many new calls are more than may wait for room ahead of held-back ones. */
  public boolean overflows(int newCalls) {
    return recovering && newCalls > ceiling.longestQueue();
  }

  /** Takes a call whose cause arose {@code age} ago, and says whether it is new or was delayed. */
  public boolean arrived(long age, long now) {
    if (now - age < delayedUntil) {
      lastDelayedAt = now;
      return false;
    }
    calls++;
    demanded(now);
    return true;
  }

  /** A new call has come, or would have if the pace had left room for its saga. */
  public void demanded(long now) {
    if (!recovering) {
      return;
    }
    // A rate under the least is a low reading of a paced service, or else nothing should be paced.
    double least = share * LEAST_FOR_THE_CLUSTER;
    boolean doubtful = normal.perSecond() < least;
    // No fault explains more calls than it kept away, give or take three standard deviations.
    double expected = (doubtful ? least : normal.perSecond()) * (now - faultBegan) / 1000;
    if (++callsSinceFault > BURST * expected + 3 * Math.sqrt(expected)) {
      afterOutage &= !doubtful;
      recovering = afterOutage;
      bursting = true;
      lastDelayedAt = Long.MIN_VALUE;
    }
  }

  /** For so long until now the shard has had no leader, stood still or been unable to commit. */
  public void heldUp(long millis, long now) {
    if (millis > HOLD_UP_MILLIS && hasRate()) {
      normal.raiseForBacklog(lastBurst);
      if (millis >= OUTAGE_MILLIS) {
        afterOutage = true;
        starvedMillis = millis;
        secondEnd = now + 1000;
        calls = 0;
      }
      fault(millis, now);
      delayedUntil = now - HOLD_UP_MILLIS;
    }
  }

  /**
   * Some shard has confirmed none of this one's messages for so long. The recovery begins when it
   * answers, so that one which stays down paces no work that does not need it.
   */
  public void silence(long millis, long now) {
    if (millis < silenceMillis) {
      heldUp(silenceMillis, now);
    } else if (millis > HOLD_UP_MILLIS && hasRate()) {
      disturbed = true;
      delayedUntil = now - HOLD_UP_MILLIS;
    }
    silenceMillis = millis;
  }

  /** The service is failing or slow, and has no room for some action's new calls. */
  public void serviceFull() {
    serviceFull = true;
  }

  /** So many calls have been in flight for much longer than usual. */
  public void overdue(int inFlight) {
    serviceSlow |= inFlight > normal.perSecond() * HOLD_UP_MILLIS / 1000;
  }

  /**
   * A saga was refused for the sake of a backlog of that age. If a fault made the backlog, it is
   * still keeping clients away. One that pacing made must not prolong the pacing.
   */
  public void refused(long backlogMillis, boolean retriesWait, long now) {
    serviceFull |= retriesWait;
    if (now - backlogMillis <= lastDelayedAt) {
      recover(RETURN_MILLIS, 2 * RETURN_MILLIS, now);
    }
  }

  private void fault(long millis, long now) {
    recover(millis, RETURN_MILLIS + (long) (SLACK * millis / (factor() - 1)), now);
    lastDelayedAt = now;
  }

  private void recover(long faultMillis, long forMillis, long now) {
    if (!hasRate()) {
      return;
    }
    longestFault = Math.max(recovering ? longestFault : HOLD_UP_MILLIS, faultMillis);
    if (!recovering) {
      recovering = true;
      faultBegan = endsAt = now;
      callsSinceFault = 0;
      advance(now);
      ceiling.empty(normal.quiet() ? phase : 0.5);
    }
    disturbed = true;
    faultBegan = Math.min(faultBegan, now - faultMillis);
    settlesAt = now + SETTLED_MILLIS;
    endsAt = Math.max(endsAt, now + Math.min(forMillis, LONGEST_RECOVERY_MILLIS));
  }

  /** Brings the room for calls up to date. */
  public void advance(long now) {
    // No paced service gets under the least rate, so a lower reading must not lower the ceiling.
    double least = normal.quiet() && hasRate() ? share * LEAST_FOR_THE_CLUSTER : 0;
    double rate = Math.max(least, normal.atLeast(share));
    double extra = (factor() - 1) * (normal.quiet() ? QUIET_ROOM : 1);
    ceiling.advance(now, Math.max(rate * (1 + extra), lowestCeiling()));
    double perMilli = FAILED_RETRIES * rate / 1000;
    failures = Math.min(failures + perMilli * (now - advancedAt), perMilli * HOLD_UP_MILLIS);
    advancedAt = now;
  }

  /** So many calls are held back, or have failed. */
  public void unsettled(int held) {
    boolean paced = draining || recovering;
    draining = held > (paced ? 0 : STRAY_RETRIES);
    if (draining && !paced && normal.quiet()) {
      // A failing service gives every shard a backlog at once, so each takes its own first turn.
      ceiling.emptyTo(phase);
    }
  }

  /** {@code backlog} says whether calls that are due have been kept waiting. */
  public void tick(boolean backlog, long now) {
    heldUp(ceiling.overdueMillis(now), now);
    disturbed |= recovering;
    if (now >= secondEnd) {
      endSecond(backlog, now);
    }
    settlesAt = backlog ? now + SETTLED_MILLIS : settlesAt;
    // New calls that still wait go as it ends, so quiet shards that have any spread their ends.
    long later = normal.quiet() && backlog ? (long) (phase * SETTLED_MILLIS) : 0;
    if (recovering && (now >= Math.min(endsAt, settlesAt) + later || !hasRate())) {
      if (afterOutage) {
        // What it has held back of a burst drains by the demand since the outage began.
        normal.raiseForBacklog(1000.0 * callsSinceFault / (now - faultBegan));
      }
      recovering = afterOutage = false;
    }
    advance(now);
  }

  private void endSecond(boolean backlog, long now) {
    // An outage lasts until clients find their way back, which a load balancer can put off.
    boolean away = afterOutage && starvedMillis > 0 && starvedMillis < LONGEST_RECOVERY_MILLIS / 2;
    boolean starved = (serviceFull || away) && !bursting && calls < STARVED * normal.perSecond();
    starvedMillis = starved ? starvedMillis + 1000 : 0;
    if (starved) {
      fault(starvedMillis, now);
    }
    double chance = Math.max(3, 2 * Math.sqrt(normal.perSecond()));
    boolean burst = calls > CEILING * normal.perSecond() + chance;
    lastBurst = burst && !recovering && !serviceSlow ? calls : 0;
    // A first rate may be learnt in trouble, but not while part of the load is cut off.
    boolean calm = hasRate() ? !(disturbed || serviceSlow) : silenceMillis <= HOLD_UP_MILLIS;
    normal.secondEnded(calls, calm, backlog);
    ceiling.secondEnded();
    secondEnd = (now - secondEnd > HOLD_UP_MILLIS ? now : secondEnd) + 1000;
    calls = 0;
    disturbed = serviceSlow = serviceFull = bursting = false;
  }
}
