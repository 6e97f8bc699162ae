package dev.skald.core.call;

import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a fault from becoming a surge at one service, as far as one shard's calls go. It has three
 * rules, and only the last depends on telling one call from another.
 *
 * <ol>
 *   <li>Retries and held-back calls always keep to the {@link Budget}.
 *   <li>New calls keep to it during a {@link Recovery}, and are otherwise never paced.
 *   <li>A call that is known to have been kept waiting is held back, so that new ones pass it.
 * </ol>
 *
 * <p>A service's slowness never begins a recovery, since a healthy one can have a long tail.
 */
final class Pacer {
  /** A shorter hold-up is ignored, since the rush after it adds only a quarter to its second. */
  static final long HOLD_UP_MILLIS = 250;

  /** Admission keeps queues shorter than this, so a later call was held up by a fault. */
  private static final long VERY_LATE_MILLIS = 1000;

  /** A service that keeps calls waiting again within this time has a habit of it. */
  private static final long HABIT_MILLIS = 30_000;

  // Under this many calls a second, from the shard or the cluster, there is no rate to go by.
  private static final double LEAST_FOR_A_SHARD = 3;
  private static final double LEAST_FOR_THE_CLUSTER = 30;

  /** The least that an action's calls have lately taken to get here. */
  private static final class UsualDelay {
    double millis;
    long seenAt;

    /** It rises at half the speed of time while calls keep coming, so a hold-up stays unusual. */
    double update(long age, long now) {
      millis = Math.min((double) age, millis + Math.clamp(now - seenAt, 0, HOLD_UP_MILLIS) / 2.0);
      seenAt = now;
      return millis;
    }
  }

  final Budget budget;

  private final Demand demand;
  private final Recovery recovery;
  private final RefusedStarts refused = new RefusedStarts();

  private final Map<String, UsualDelay> delays = new HashMap<>();
  private final double share;
  private final double leastRate;

  // Times on the loop's clock.
  private long secondEnd;
  private long heldUpAt = Long.MIN_VALUE;
  private long refusedAt = Long.MIN_VALUE;
  private long blockedAt = Long.MIN_VALUE;
  private long blockedSince;

  /**
   * What a leader leaves for the next.
   *
   * @param missing the calls that a recovery is expecting back, or 0
   */
  record State(int normalRate, int missing) {}

  /**
   * @param gapMillis how long the shard went without a leader
   * @param share the shard's part of all hashes
   * @param limited whether the service has a declared limit, which takes the place of pacing
   */
  Pacer(State saved, long gapMillis, double share, boolean limited, long now) {
    this.share = share;
    leastRate =
        limited ? Double.MAX_VALUE : Math.max(LEAST_FOR_A_SHARD, share * LEAST_FOR_THE_CLUSTER);
    demand = new Demand(saved.normalRate, now - gapMillis, now);
    recovery = new Recovery(demand, now);
    budget = new Budget(share, now);
    budget.advance(now, demand.safeRate(share));
    secondEnd = endOfSecond(now);
    recovery.heldUp(now - gapMillis, saved.missing, now);
  }

  /**
   * @param congestedMillis for how long the service has had no room for new calls. Their clients
   *     would come back to a next leader, though slowness alone has begun no recovery here.
   */
  State state(long congestedMillis) {
    double missing = Math.max(recovery.missing(), demand.normalRate() * congestedMillis / 1000);
    double rate = applies() ? demand.averageRate() : demand.normalRate();
    return new State((int) Math.round(rate), (int) Math.ceil(missing));
  }

  boolean idle() {
    return demand.normalRate() == 0;
  }

  /** Whether there is a budget at all. */
  boolean applies() {
    return demand.normalRate() >= leastRate;
  }

  /** The calls a second that a backlog can expect at first. It is never 0. */
  double pace() {
    return Math.max(budget.pace(), Math.max(LEAST_FOR_A_SHARD, share * LEAST_FOR_THE_CLUSTER));
  }

  boolean recovering() {
    return recovery.active() && applies();
  }

  boolean hasRoomForNew() {
    return !recovering() || budget.hasRoomForNew(1);
  }

  boolean hasRoomForHeld() {
    return !applies() || budget.hasRoomForHeld();
  }

  /** Whether so many new calls are more than may wait for the budget ahead of held-back ones. */
  boolean overflows(int newCalls) {
    return recovering() && newCalls > budget.longestQueue();
  }

  /** Takes a call whose cause arose {@code age} ago, and says whether to hold it back. */
  boolean arrived(Call call, long age, long now) {
    double lateBy =
        call.purpose() == Call.Purpose.UNDO
            ? age
            : age - delays.computeIfAbsent(call.action(), any -> new UsualDelay()).update(age, now);
    if (lateBy > HOLD_UP_MILLIS) {
      // An undo may only have waited for a slow answer to an earlier call.
      if (call.purpose() != Call.Purpose.UNDO) {
        recovery.heldUp(now - age, 0, now);
      }
      // In a surge, calls are late because they are many, and the normal rate has yet to follow.
      boolean surge = demand.missingSince(now - age, now) < -demand.normalRate() * age / 4000;
      heldUpAt = surge ? heldUpAt : now;
    }
    if (lateBy > VERY_LATE_MILLIS || refused.contains(call.owner().hash(), now)) {
      return applies();
    }
    count(now);
    return lateBy > HOLD_UP_MILLIS && now - age <= heldUpAt && applies();
  }

  /** The service is keeping calls waiting, so this second may not show the normal rate. */
  void blocked(long now) {
    blockedSince = blockedAt > now - HABIT_MILLIS ? blockedSince : now;
    blockedAt = now;
  }

  /**
   * The service has had no room for new calls since that time, and attempts now fail or time out.
   */
  void failing(long since, long now) {
    recovery.heldUp(since - 1000, 0, now);
  }

  /** So many calls have been in flight for much longer than usual. */
  void overdue(int calls, long now) {
    if (calls > demand.normalRate() * HOLD_UP_MILLIS / 1000) {
      blocked(now);
    }
  }

  /** The loop did not run from that time on, so what it now finds in its sockets has waited. */
  void resumed(long since, long now) {
    recovery.stoodStill(since, now);
    budget.advance(now, demand.safeRate(share));
    budget.empty();
  }

  boolean wasRefused(int saga, long now) {
    return applies() && refused.contains(saga, now);
  }

  /** A saga was refused for this service's sake. Unless the service is to blame, it is demand. */
  void refused(int saga, boolean blocked, long now) {
    if (blocked) {
      blocked(now);
    } else if (!refused.contains(saga, now)) {
      count(now);
    }
    refused.add(saga, now);
    refusedAt = now;
  }

  private void count(long now) {
    demand.count(now);
    recovery.arrived();
  }

  /** {@code backlogMillis} is how long the oldest call that is due has waited, or 0 for none. */
  void advance(long now, long backlogMillis, int newCalls) {
    long heldUp = budget.heldUpMillis(now);
    if (heldUp > 0) {
      recovery.heldUp(now - heldUp, demand.normalRate() * heldUp / 1000, now);
    }
    if (now >= secondEnd) {
      secondEnd = endOfSecond(now);
      recovery.secondEnded(now, backlogMillis > 1000 || refusedAt > now - 1000);
      // Calls that the service is not answering don't show what it normally takes.
      boolean justBlocked = blockedAt > now - 1000 && blockedSince > now - Recovery.MILLIS;
      if (!recovery.afterOutage() && !justBlocked) {
        demand.measure(now, recovery.active() || backlogMillis > HOLD_UP_MILLIS);
      }
    }
    budget.advance(now, demand.safeRate(share));
    recovery.advance(now, backlogMillis > 0 || !budget.hasRoomForNew(newCalls));
  }

  private static long endOfSecond(long now) {
    return (Math.floorDiv(now, 1000) + 1) * 1000;
  }
}
