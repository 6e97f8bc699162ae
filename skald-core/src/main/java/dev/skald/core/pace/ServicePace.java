package dev.skald.core.pace;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a fault from becoming a surge at one service, as far as one node's calls go. The shards
 * that the node leads share it, each through a {@link Pacer}, so one may use what others leave.
 *
 * <p>Retries and held-back calls get only the room that new calls leave under a {@link Ceiling},
 * which is a multiple of the normal rate. Clients that waited out a fault look new, so a fault is
 * followed by a <em>recovery</em>, in which new calls keep under the ceiling too. It lasts while
 * calls wait, unless more have come than the fault can have kept away.
 *
 * <p>A call is <em>late</em> if its saga's previous call took much longer than usual. It is held
 * back too, under a ceiling that is a multiple of the rate at which such calls arose.
 */
public final class ServicePace {
  /** A shorter hold-up is no fault, since the rush after it adds only a quarter to its second. */
  public static final long HOLD_UP_MILLIS = 250;

  /** A hold-up that lasts this long is an outage. */
  static final long OUTAGE_MILLIS = 3000;

  private static final double CEILING = 1.5;
  private static final double CEILING_AFTER_OUTAGE = 2;

  // A recovery goes on for so long after a call has waited, or for up to so long after a fault.
  private static final long RETURN_MILLIS = 4000;
  private static final long LONGEST_RETURN_MILLIS = 10_000;

  /** No backlog prolongs it by more than this. */
  private static final long LONGEST_MILLIS = 45_000;

  /** Clients that stay away after an outage are awaited for this long. */
  private static final long AWAY_MILLIS = 30_000;

  /** Calls are a burst once they average this many times the normal rate since the fault began. */
  private static final double BURST = 1.1;

  /** A service that has no room is at fault if it gets less than this part of its normal rate. */
  private static final double STARVED = 0.75;

  /** Retries that fail may add this part of the normal rate. */
  private static final double FAILED_RETRIES = 0.25;

  /** A service that gets fewer calls a second than this from the whole cluster is not paced. */
  static final double LEAST_FOR_THE_CLUSTER = 30;

  /** One that gets fewer than this has the higher ceiling whenever the lower costs it sagas. */
  private static final double SMALL = 100;

  /** Under a lower ceiling, the few calls that chance brings together would miss deadlines. */
  private static final double LOWEST_CEILING = 0.2;

  // The normal rate goes by this many calls, within these numbers of seconds.
  private static final double CALLS_AVERAGED = 200;
  private static final double LEAST_SECONDS = 4;
  private static final double MOST_SECONDS = 600;

  /** Trouble that lasts longer than this has become normal. */
  private static final int MOST_SECONDS_SKIPPED = 120;

  /** A backlog that the rate would not bring in so long, or in its own age, disproves the rate. */
  private static final long EXPLAINED_MILLIS = 120_000;

  /** Its pace then grows by this factor in each second in which the service is sound. */
  private static final double SPEED_UP = 1.25;

  /** How often it adds up its members' deadlines. */
  private static final long PLAN_MILLIS = 50;

  /** One shard's part. The pace's lock guards it. */
  static final class Member {
    final double share;
    final NormalRate normal;
    int calls;
    int lateCalls;

    /** For how long another shard has left its messages unconfirmed. */
    long silenceMillis;

    Backlog backlog = Backlog.NONE;

    // See Outlook.
    Deadlines ready = new Deadlines();
    Deadlines troubled = new Deadlines();

    /** How many of its held-back calls have gone. */
    long turns;

    Member(double share, double savedRate) {
      this.share = share;
      normal = new NormalRate(savedRate);
    }
  }

  final Ceiling ceiling;

  private final List<Member> members = new ArrayList<>();

  /** Where this node's turns fall among other nodes', from 0 to 1. */
  private final double phase;

  // Of all members together.
  private double share;
  private double normal;
  private volatile boolean applies;

  /** What the ceiling is a multiple of: the normal rate less its error, or a burst's. */
  private double rate;

  private double burstRate;

  private final Origins origins = new Origins();

  /** The rate at which this second's late calls arose. */
  private double lateRate;

  private int lateCalls;

  /** Whether late calls have just come or may still wait. */
  private volatile boolean anyLate;

  /** Whether those came in a bunch, after another service's outage. */
  private boolean lateAfterOutage;

  /** Whether the present backlog has disproved the rate. */
  private boolean outgrown;

  // This second. All times are on the loops' clock.
  private long secondEnd;
  private int demand;
  boolean disturbed;
  boolean serviceSlow;
  boolean serviceFull;

  // Whether sagas have been refused for the pace's sake in this second, and in the one before.
  boolean refusing;
  private boolean refused;

  private int skipped;

  /** For how long the service, or an outage's missing clients, have kept calls few. */
  private long starvedMillis;

  private volatile boolean recovering;
  private boolean afterOutage;
  private long faultBegan;
  private long demandSinceFault;
  private double expectedSinceFault;
  private long endsAt;

  /** When a backlog that began before {@link #endsAt} was last seen. */
  private long backlogAt;

  private boolean faultsBacklog;

  /** After an outage, no burst ends the recovery before this. */
  private long firmUntil;

  /** Until then, clients that an earlier leader refused may come back, and look new. */
  private long returningUntil = Long.MIN_VALUE;

  /** How many more retries may be expected to fail. */
  double failures;

  private long advancedAt;

  private long plannedAt;
  private Outlook outlook = Outlook.CLEAR;

  ServicePace(double phase, long now) {
    this.phase = phase;
    ceiling = new Ceiling(now);
    secondEnd = now + 1000;
    advancedAt = plannedAt = now;
  }

  boolean applies() {
    return applies;
  }

  /** Late calls bring their own rate, since the normal one fades while they are kept away. */
  boolean limitsHeld() {
    return applies || anyLate;
  }

  /** Counts a call that comes so much later than it would have. */
  void late(Member member, long millis, long now) {
    member.lateCalls++;
    lateRate =
        Math.max(lateRate, origins.add(Math.floorDiv(now - millis - secondsOffset(), 1000), 1));
    anyLate = true;
    lateCalls++;
    lateAfterOutage |= millis >= OUTAGE_MILLIS && lateCalls > Math.max(usual(), lateRate);
    // A fault of the cluster's own can bunch calls before they reach the earlier service.
    burstRate = recovering ? burstRate : Math.max(burstRate, lateRate);
  }

  private int secondsOffset() {
    return Math.floorMod(secondEnd, 1000);
  }

  boolean recovering() {
    return recovering;
  }

  boolean afterOutage() {
    return afterOutage;
  }

  long recoveryMillis(long now) {
    return recovering ? Math.max(1, Math.max(end(), firmUntil) - now) : 0;
  }

  private long end() {
    return Math.max(endsAt, backlogAt + RETURN_MILLIS);
  }

  double share() {
    return share;
  }

  double normal() {
    return normal;
  }

  void join(Member member, long now) {
    secondEnd = members.isEmpty() ? now + 1000 : secondEnd;
    burstRate = members.isEmpty() ? 0 : burstRate * (1 + member.share / share);
    members.add(member);
    expectedSinceFault += member.normal.perSecond() * (now - faultBegan) / 1000;
    addUp();
    advance(0, 0, 0, now);
  }

  void leave(Member member) {
    members.remove(member);
    burstRate *= 1 - member.share / share;
    // Its calls would pass for a burst of those that stay.
    demand = Math.max(0, demand - member.calls);
    addUp();
  }

  private void addUp() {
    double evidence = 0;
    share = normal = 0;
    for (Member member : members) {
      share += member.share;
      normal += member.normal.perSecond();
      evidence += member.normal.evidence();
    }
    double least = share * LEAST_FOR_THE_CLUSTER;
    applies = evidence >= 4 && normal >= least * (1 - 0.75 / Math.sqrt(evidence));
    // Three standard errors of the whole cluster's rate, but never so much that a backlog stays.
    // Another service's outage leaves the rate to be learnt anew, and the higher ceiling has room.
    double mostError = lateAfterOutage ? 1 - CEILING / CEILING_AFTER_OUTAGE : 0.08;
    double error = Math.min(mostError, 3 * Math.sqrt(share / Math.max(1, 2 * evidence)));
    rate = Math.max(least, normal * (1 - error));
  }

  /** Counts the calls that have been asked for, been marked and left, and renews the room. */
  void advance(int demanded, int marks, int left, long now) {
    double base = Math.max(rate, burstRate);
    boolean wide =
        afterOutage
            || (lateAfterOutage && !recovering)
            || ((refusing || refused) && normal < share * SMALL);
    double most = base * (wide ? CEILING_AFTER_OUTAGE : CEILING);
    ceiling.advance(marks, left, Math.max(most, LOWEST_CEILING), now);
    double perMilli = FAILED_RETRIES * base / 1000;
    long passed = Math.max(0, now - advancedAt);
    failures = Math.min(failures + perMilli * passed, perMilli * HOLD_UP_MILLIS);
    advancedAt += passed;
    demand += demanded;
    demandSinceFault += demanded;
    expectedSinceFault += usual() * passed / 1000;
    if (now < returningUntil) {
      demandSinceFault = Math.min(demandSinceFault, (long) expectedSinceFault);
    }
    if (recovering && demanded > 0 && now >= firmUntil) {
      // No fault explains more calls than it kept away, give or take three standard deviations.
      if (demandSinceFault > BURST * expectedSinceFault + 3 * Math.sqrt(expectedSinceFault)) {
        burstRate = usual() * demandSinceFault / Math.max(1, expectedSinceFault);
        recovering = afterOutage = false;
      }
    }
  }

  private double usual() {
    return Math.max(normal, Math.max(rate, burstRate));
  }

  /** Shards take turns at the room for held-back calls, a few at a time, unless it goes unused. */
  boolean isTurnOf(Member member) {
    return ceiling.isFull()
        || member.turns <= leastTurns(member) + 1 + ceiling.burst() / members.size();
  }

  /** While deadlines press, a shard whose calls have longer than another's gets few turns. */
  void tookTurn(Member member) {
    member.turns += outlook.yields(member.ready) ? Outlook.URGENT_TURNS : 1;
  }

  Outlook outlook() {
    return outlook;
  }

  private void plan(long now) {
    plannedAt = now;
    advance(0, 0, 0, now);
    Deadlines ready = new Deadlines();
    Deadlines all = new Deadlines();
    for (Member member : members) {
      ready.addAll(member.ready);
      all.addAll(member.troubled);
    }
    all.addAll(ready);
    double spare = Math.max(LOWEST_CEILING, ceiling.paceWithHeld() - usual());
    outlook = applies ? new Outlook(ready, all, spare, outlook.needsNewCallsRoom()) : Outlook.CLEAR;
  }

  void setBacklog(Member member, Backlog backlog) {
    if (backlog.waits() && !member.backlog.waits()) {
      member.turns = leastTurns(member);
    }
    member.backlog = backlog;
  }

  private long leastTurns(Member asker) {
    long least = Long.MAX_VALUE;
    for (Member other : members) {
      if (other.backlog.waits() && !other.equals(asker)) {
        least = Math.min(least, other.turns);
      }
    }
    return least == Long.MAX_VALUE ? asker.turns : least;
  }

  /** For so long until now, a shard could make few calls or none. */
  void fault(long millis, boolean outage, long now) {
    long length = Math.min(2000 + 4 * millis, LONGEST_RETURN_MILLIS);
    // Among few calls the ceiling holds only for many nodes together, so each ends in its own time.
    recover(millis, outage, length + (normal < Ceiling.FEW ? (long) (phase * length) : 0), now);
    if (outage) {
      firmUntil = Math.max(firmUntil, now + Math.min(2000 + 2 * millis, AWAY_MILLIS));
    }
  }

  /**
   * Takes on what is left of a recovery. Any number of clients may have been refused in it, so no
   * number that comes meanwhile shows a burst.
   */
  void resume(long millis, boolean outage, long now) {
    boolean known = recovering;
    long length = Math.min(millis, LONGEST_RETURN_MILLIS);
    recover(millis, outage, length, now);
    returningUntil = Math.max(returningUntil, now + length);
    if (recovering && !known) {
      ceiling.overdraw();
    }
    firmUntil = outage ? Math.max(firmUntil, now + millis) : firmUntil;
  }

  /** Begins a recovery, or lengthens it. */
  private void recover(long faultMillis, boolean outage, long forMillis, long now) {
    if (!applies) {
      return;
    }
    advance(0, 0, 0, now);
    boolean begins = !recovering;
    if (begins) {
      recovering = true;
      faultBegan = endsAt = firmUntil = now;
      backlogAt = now - RETURN_MILLIS;
      expectedSinceFault = demandSinceFault = 0;
    }
    disturbed = true;
    long earlier = Math.max(0, faultBegan - (now - faultMillis));
    faultBegan -= earlier;
    expectedSinceFault += usual() * earlier / 1000;
    endsAt = Math.max(endsAt, now + forMillis);
    if (outage) {
      afterOutage = true;
      starvedMillis = Math.max(starvedMillis, faultMillis);
    }
    advance(0, 0, 0, now);
    if (begins) {
      ceiling.empty(phase);
    }
  }

  void tick(long now) {
    boolean backlog = refusing;
    for (Member member : members) {
      backlog |= member.backlog.waits();
    }
    disturbed |= recovering || refusing;
    if (now >= secondEnd) {
      endSecond(backlog, now);
    }
    if (now >= plannedAt + PLAN_MILLIS) {
      plan(now);
    }
    // Among few calls, some wait by chance alone.
    faultsBacklog =
        backlog && normal >= Ceiling.FEW && now < endsAt + (faultsBacklog ? LONGEST_MILLIS : 0);
    backlogAt = faultsBacklog ? now : backlogAt;
    if (recovering && (now >= end() || !applies)) {
      recovering = afterOutage = false;
    }
  }

  private void endSecond(boolean backlog, long now) {
    // An outage lasts until clients find their way back, which a load balancer can put off.
    boolean away = afterOutage && starvedMillis > 0 && starvedMillis < AWAY_MILLIS;
    boolean starved = (serviceFull || away) && demand < STARVED * normal;
    starvedMillis = starved ? starvedMillis + 1000 : 0;
    if (starved) {
      fault(starvedMillis, away, now);
    }
    int arrived = 0;
    int behind = 0;
    long age = EXPLAINED_MILLIS;
    long silence = 0;
    boolean sound = false;
    for (Member member : members) {
      arrived += member.calls;
      behind += member.backlog.calls();
      age = Math.max(age, member.backlog.millis());
      silence = Math.max(silence, member.silenceMillis);
      sound |= member.backlog.sound();
    }
    double explaining = anyLate ? usual() : Math.max(normal, rate);
    outgrown = limitsHeld() && behind > 0 && (outgrown || behind > explaining * age / 1000);
    if (outgrown) {
      burstRate = Math.max(rate, burstRate) * (sound && !serviceSlow ? SPEED_UP : 1);
    }
    if (!recovering) {
      // Neither chance nor the rush after a hold-up that is no fault makes a burst.
      double known = lateAfterOutage ? usual() : normal;
      boolean burst = demand - 3 * Math.sqrt(demand) > known * (1000 + HOLD_UP_MILLIS) / 1000;
      // A backlog's rate never falls, or refusals for its sake would slow it further.
      double held = backlog || outgrown ? Math.max(rate, burstRate) : 0;
      burstRate = Math.max(Math.max(held, lateRate), burst && !serviceSlow ? demand : 0);
    }
    origins.add(Math.floorDiv(secondEnd, 1000) - 1, arrived);
    // Late calls add to the normal rate only as far as the rate at which they arose.
    double lateShare = Math.clamp((lateRate - arrived) / Math.max(1, lateCalls), 0, 1);
    anyLate &= lateCalls > 0 || backlog;
    lateAfterOutage &= lateCalls > usual() || backlog;
    lateRate = lateCalls = 0;
    // A first rate may be learnt in trouble, but not while part of the load is cut off.
    boolean calm = applies ? !disturbed && !serviceSlow : silence < 1000;
    skipped = calm ? 0 : skipped + 1;
    double seconds = Math.clamp(CALLS_AVERAGED / normal, LEAST_SECONDS, MOST_SECONDS);
    // The rate is what a backlog drains by, so it does not fall until that has gone.
    boolean kept = applies && behind > normal && arrived < STARVED * normal;
    boolean onlyUneven =
        applies
            && !(afterOutage || serviceSlow || serviceFull || refusing)
            && silence < OUTAGE_MILLIS;
    long late = now - secondEnd > HOLD_UP_MILLIS ? now - secondEnd : 0;
    for (Member member : members) {
      member.calls += (int) Math.round(lateShare * member.lateCalls);
      if (!kept && (skipped == 0 || skipped > MOST_SECONDS_SKIPPED)) {
        member.normal.addSecond(member.calls, seconds);
      } else if (!kept && onlyUneven) {
        member.normal.addUneven(member.calls, 1 + late / 1000.0);
      } else {
        member.normal.skipSecond();
      }
      member.calls = member.lateCalls = 0;
    }
    addUp();
    secondEnd += late + 1000;
    demand = 0;
    refused = refusing;
    disturbed = serviceSlow = serviceFull = refusing = false;
  }

  /** Whether a retry that has that chance of failing may go, as far as that chance matters. */
  boolean hasRoomForRetry(double chance) {
    return chance < FAILED_RETRIES || failures > 0;
  }
}
