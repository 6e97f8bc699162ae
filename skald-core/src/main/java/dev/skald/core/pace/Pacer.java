package dev.skald.core.pace;

import static dev.skald.core.pace.ServicePace.HOLD_UP_MILLIS;

/**
 * One shard's leader's use of its node's {@link ServicePace} for one service. It notices the
 * shard's faults. With no fault and no backlog it takes that pace's lock only at ticks.
 */
public final class Pacer {
  /** The calls a second that a backlog is first expected to get, if no more is known. */
  private static final double LEAST_EXPECTED = 3;

  private static final double COMMITS_AVERAGED_MILLIS = 4000;

  /**
   * What a leader leaves for the next.
   *
   * @param recoveryMillis what is left of a recovery, or 0
   */
  public record State(double normalRate, long recoveryMillis, boolean afterOutage) {
    static final State NONE = new State(0, 0, false);
  }

  private final ServicePace pace;
  private final ServicePace.Member member;

  // What the pace has yet to be told.
  private int arrivals;
  private int delays;
  private int refusals;
  private int marks;
  private int launches;

  /** The calls that await their commit, and since when none has left. */
  private int marked;

  private long waitingSince;
  private double usualCommitMillis;

  /** Work that arose before this has been delayed by a fault. */
  private long delayedUntil = Long.MIN_VALUE;

  private long silenceMillis;

  // As of the last tick.
  private double ownRate;
  private double ownPace;
  private Outlook outlook = Outlook.CLEAR;

  /**
   * Joins the pace, until it is closed.
   *
   * @param gapMillis how long the shard went without a leader
   * @param share the shard's part of all hashes
   */
  public Pacer(ServicePace pace, State saved, long gapMillis, double share, long now) {
    this.pace = pace;
    member = new ServicePace.Member(share, saved.normalRate);
    synchronized (pace) {
      pace.join(member, now);
      if (saved.recoveryMillis > 0) {
        pace.resume(saved.recoveryMillis, saved.afterOutage, now);
      }
      if (saved.normalRate > 0) {
        heldUp(gapMillis, now);
      }
      measure();
    }
  }

  public void close() {
    synchronized (pace) {
      pace.ceiling.forget(marked - marks + launches);
      pace.leave(member);
    }
  }

  /**
   * Refused clients may come back for {@code returningMillis}. Only this leader can tell them from
   * new ones, so the next must spend that time in a recovery.
   */
  public State state(long returningMillis, long now) {
    synchronized (pace) {
      double rate = ownRate >= 3 ? (double) Math.round(ownRate) : ownRate;
      long recoveryMillis = Math.max(pace.recoveryMillis(now), applies() ? returningMillis : 0);
      return new State(applies() ? rate : 0, recoveryMillis, pace.afterOutage());
    }
  }

  /** Whether there is a ceiling at all. */
  public boolean applies() {
    return pace.applies();
  }

  public boolean limitsHeld() {
    return pace.limitsHeld();
  }

  public boolean recovering() {
    return pace.recovering();
  }

  /** The calls a second that a backlog can expect at first. It is never 0. */
  public double pace() {
    return Math.max(
        ownPace, Math.max(LEAST_EXPECTED, member.share * ServicePace.LEAST_FOR_THE_CLUSTER));
  }

  public Outlook outlook() {
    return outlook;
  }

  /** See {@link Outlook}. They must not change afterwards. */
  public void setDeadlines(Deadlines ready, Deadlines troubled) {
    synchronized (pace) {
      member.ready = ready;
      member.troubled = troubled;
    }
  }

  private void measure() {
    outlook = pace.outlook();
    ownRate = member.normal.perSecond();
    ownPace = ownRate == 0 ? 0 : pace.ceiling.pace() * ownRate / pace.normal();
  }

  public boolean hasRoomForNew(long now) {
    if (!recovering()) {
      return true;
    }
    synchronized (pace) {
      advance(now);
      return !recovering() || pace.ceiling.hasRoomForNew();
    }
  }

  public boolean hasRoomForHeld(long now) {
    synchronized (pace) {
      advance(now);
      return !pace.limitsHeld() || (pace.ceiling.hasRoomForHeld() && pace.isTurnOf(member));
    }
  }

  /** Whether a retry that has that chance of failing may go, as far as that chance matters. */
  public boolean hasRoomForRetry(double chance) {
    synchronized (pace) {
      return !applies() || pace.hasRoomForRetry(chance);
    }
  }

  /** Whether so many new calls are more than may wait for room ahead of held-back ones. */
  public boolean overflows(int newCalls) {
    return recovering() && newCalls > Math.min(8, 2 * ownPace) + ownPace / 10;
  }

  /** Takes a call whose cause arose {@code age} ago, and says whether it is new or was delayed. */
  public boolean arrived(long age, long now) {
    boolean delayed = now - age < delayedUntil;
    arrivals += delayed ? 0 : 1;
    delays += delayed ? 1 : 0;
    return !delayed;
  }

  /**
   * In place of {@link #arrived}, for a call that an earlier one has made so much too late. It
   * gives the shard's part of the pace.
   */
  public double arrivedLate(long millis, long now) {
    synchronized (pace) {
      pace.late(member, millis, now);
      advance(now);
      return pace.ceiling.pace() * member.share / pace.share();
    }
  }

  /** A new call would have come, had the pace left room for its saga. */
  public void refused() {
    refusals++;
  }

  public void marked(long now) {
    marks++;
    waitingSince = marked++ == 0 ? now : waitingSince;
  }

  /** The call that was just marked had been held back, and has that chance of failing again. */
  public void heldWent(double chance) {
    synchronized (pace) {
      pace.tookTurn(member);
      pace.failures = Math.max(-1, pace.failures - chance);
    }
  }

  /** Settles the charge for a retry that had that chance of failing. */
  public void retryEnded(double chance, boolean failed) {
    synchronized (pace) {
      pace.failures += chance - (failed ? 1 : 0);
    }
  }

  public void launched(long markedAt, long now) {
    // Each call counts for the time since the last, up to a bound, so one stall adds little.
    double weight = Math.min(now - waitingSince, HOLD_UP_MILLIS) / COMMITS_AVERAGED_MILLIS;
    usualCommitMillis += weight * (now - markedAt - usualCommitMillis);
    launches++;
    marked--;
    waitingSince = now;
  }

  /** Tells the pace what the shard has done. */
  public void advance(long now) {
    synchronized (pace) {
      member.calls += arrivals + delays;
      pace.refusing |= refusals > 0;
      pace.advance(arrivals + refusals, marks, launches, now);
      arrivals = delays = refusals = marks = launches = 0;
    }
  }

  /** For so long until now the shard has had no leader, stood still or been unable to commit. */
  public void heldUp(long millis, long now) {
    if (millis > HOLD_UP_MILLIS && applies()) {
      delayedUntil = now - HOLD_UP_MILLIS;
      synchronized (pace) {
        advance(now);
        pace.fault(millis, millis >= ServicePace.OUTAGE_MILLIS, now);
      }
    }
  }

  /**
   * Notices faults, and ends the second or the recovery if that is due.
   *
   * @param silence for how long some shard has confirmed none of this one's messages. The recovery
   *     begins when it answers, so that one which stays down paces no work that does not need it.
   * @param overdue how many calls have been in flight for much longer than usual
   * @param serviceFull whether the service has no room for some action's new calls
   */
  public void tick(long silence, int overdue, boolean serviceFull, Backlog backlog, long now) {
    heldUp(silence < silenceMillis ? silenceMillis : 0, now);
    heldUp(marked == 0 ? 0 : now - waitingSince - (long) usualCommitMillis, now);
    silenceMillis = silence;
    if (silence > HOLD_UP_MILLIS && applies()) {
      delayedUntil = now - HOLD_UP_MILLIS;
    }
    synchronized (pace) {
      advance(now);
      member.silenceMillis = silence;
      pace.disturbed |= silence > HOLD_UP_MILLIS;
      pace.serviceSlow |= applies() && overdue > ownRate * HOLD_UP_MILLIS / 1000;
      pace.serviceFull |= serviceFull;
      pace.setBacklog(member, backlog);
      pace.tick(now);
      measure();
    }
  }
}
