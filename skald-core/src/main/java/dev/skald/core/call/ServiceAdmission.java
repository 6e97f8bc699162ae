package dev.skald.core.call;

import dev.skald.core.pace.Outlook;
import dev.skald.core.pace.ServicePace;
import dev.skald.core.state.Key;
import java.util.BitSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Says whether one shard's backlog for a service leaves room for a new saga. By Little's law, a
 * backlog lasts for its size divided by the rate at which it drains. A saga is refused if its call
 * would wait too long, or would take a turn that held-back steps need to meet their own deadlines.
 * Reads that their sagas can do without are no backlog: they go when their short time has passed.
 */
final class ServiceAdmission {
  /** Where a saga's call would wait. */
  enum Place {
    /** Ahead of the backlog, in room that the backlog could have used. */
    AHEAD,
    /** Ahead of it at first, and then perhaps in it, since its action often fails. */
    AT_RISK,
    /** In the backlog, because the service has no room for it now. */
    BEHIND,
    /** In the backlog, because it has been refused before or the pace has no room. */
    RETURNING
  }

  /** The share of the paced rate that a backlog gets while new calls come at the normal rate. */
  private static final double LEFT_OVER = 0.25;

  /** The share of a saga's deadline within which the backlog must be gone. */
  private static final double DEADLINE_SHARE = 0.9;

  /**
   * While calls wait, the expected rate falls by this factor a second, down to the measured one.
   */
  private static final double DECAY = 0.85;

  private static final double LEAST_RATE = 0.1;

  private static final int REFUSALS_KEPT = 1 << 17;

  /** A client that stays away for longer has waited by its own choice. */
  private static final long REFUSALS_KEPT_MILLIS = 10_000;

  private final ServiceQueue calls;
  private final double declaredRate;

  /** Whether the service has declared limits, which may leave a backlog less than the pace does. */
  private final boolean limited;

  // The numbers of the lines whose reads have had a default, and have had none.
  private final BitSet optionalReads = new BitSet();
  private final BitSet neededReads = new BitSet();
  private final Predicate<CallLine> isProtected = this::protects;

  private double expectedRate;
  private double measuredRate;
  private long secondEnd;

  /** The whole deadline of the oldest held-back step, taken as typical of the rest. */
  private long heldDeadlineMillis = Long.MAX_VALUE;

  /** The rate that the steps need which wait for the pace or a permit. */
  private double neededRate;

  /** Whether any of those is a retry. */
  private boolean retriesWait;

  /** The attempts of this second that shortened a queue. */
  private int drained;

  /** A cache of the hashes of the sagas that were lately refused, or null if none was. */
  private int @Nullable [] refusals;

  private long refusedAt;

  /** {@code declaredRate} is the shard's share of the service's limit a second, or 0. */
  ServiceAdmission(
      ServiceQueue calls, double declaredRate, boolean limited, double pace, long now) {
    this.limited = limited;
    this.calls = calls;
    this.declaredRate = declaredRate;
    expectedRate = measuredRate = Math.max(pace, declaredRate);
    secondEnd = now + 1000;
  }

  void noteRead(Call read, boolean optional) {
    (optional ? optionalReads : neededReads).set(calls.lineNumberOf(read));
  }

  /** Whether sagas may be refused for the sake of that line's calls. */
  boolean protects(CallLine line) {
    return !optionalReads.get(line.number()) || neededReads.get(line.number());
  }

  private int size(CallQueue queue) {
    int size = calls.size(queue);
    for (CallLine line : calls.lines(queue)) {
      size -= protects(line) ? 0 : line.count;
    }
    return size;
  }

  private @Nullable Key oldestHeld() {
    return calls.firstDue(CallQueue.HELD_STEPS, isProtected);
  }

  private long heldWaitedMillis() {
    Key oldest = oldestHeld();
    return oldest == null ? 0 : calls.waitedMillis(oldest);
  }

  void ended(boolean firstAttempt, boolean answered) {
    drained += firstAttempt || answered ? 1 : 0;
  }

  /** The rate that late calls bring may be all that is known of the service. */
  void expectAtLeast(double pace) {
    expectedRate = Math.max(expectedRate, pace);
  }

  void refused(int saga, long now) {
    refusals = refusals == null ? new int[REFUSALS_KEPT] : refusals;
    refusals[saga & (REFUSALS_KEPT - 1)] = saga;
    refusedAt = now;
  }

  /** For how much longer a saga that it has refused may come back. */
  long returningMillis(long now) {
    return refusals == null ? 0 : Math.max(0, refusedAt + REFUSALS_KEPT_MILLIS - now);
  }

  boolean wasRefused(int saga) {
    return refusals != null && refusals[saga & (REFUSALS_KEPT - 1)] == saga;
  }

  /** {@code congested} says whether a call waits because its own action is failing or slow. */
  void advance(long now, double pace, Predicate<Call> congested, ToLongFunction<Call> millisLeft) {
    boolean newSecond = now >= secondEnd;
    Key oldest = oldestHeld();
    if (oldest == null) {
      heldDeadlineMillis = Long.MAX_VALUE;
    } else if (newSecond || heldDeadlineMillis == Long.MAX_VALUE) {
      // Deadlines may have emptied the queue, which does not show that the service keeps up again.
      if (heldDeadlineMillis == Long.MAX_VALUE && congested.test(calls.get(oldest))) {
        expectedRate = Math.min(expectedRate, measuredRate);
      }
      heldDeadlineMillis = millisLeft.applyAsLong(calls.get(oldest));
      heldDeadlineMillis +=
          Math.min(heldWaitedMillis(), Long.MAX_VALUE - Math.max(0, heldDeadlineMillis));
    }
    if (newSecond) {
      double least = Math.max(LEAST_RATE, drained);
      measuredRate = Math.max(least, DECAY * measuredRate);
      boolean waiting = oldest != null || hasBacklog();
      expectedRate = Math.max(least, waiting ? DECAY * expectedRate : Math.max(pace, declaredRate));
      drained = 0;
      refusals = now - refusedAt > REFUSALS_KEPT_MILLIS ? null : refusals;
      secondEnd = now + 1000;
    }
  }

  void setNeed(double rate, boolean forRetries) {
    neededRate = rate;
    retriesWait = forRetries;
  }

  boolean retriesWait() {
    return retriesWait;
  }

  /** Whether held-back steps need most of what new calls leave, to meet their deadlines. */
  boolean pressed() {
    return limited && needs(LEFT_OVER / 2);
  }

  private boolean needs(double partOfTheRate) {
    return neededRate > partOfTheRate * expectedRate;
  }

  boolean hasBacklog() {
    return calls.waitedMillis(CallQueue.NEW) > ServicePace.HOLD_UP_MILLIS
        || heldWaitedMillis() > ServicePace.HOLD_UP_MILLIS
        || retriesWait;
  }

  /**
   * The outlook judges by the node's pace. Where a window or a limit holds calls back instead, the
   * shard's measured rate must do too. A backlog can have all of that if new sagas are refused for
   * its sake, so work is accepted into it on the hope of twice what is left over.
   */
  boolean admits(long deadlineMillis, int inFlight, Place place, Outlook outlook) {
    // New calls go in order, at the whole rate. In a burst, all in flight may be about to end.
    double newWaited = Math.max(1, calls.waitedMillis(CallQueue.NEW));
    double newMillis =
        calls.size(CallQueue.NEW) / Math.max(expectedRate / 1000, inFlight / newWaited);
    if (newWaited + newMillis > DEADLINE_SHARE * deadlineMillis) {
      return false;
    }
    int held = size(CallQueue.HELD_STEPS) + Math.max(0, size(CallQueue.RETRIES) - inFlight);
    double heldMillis = heldWaitedMillis() + 1000 * held / (2 * LEFT_OVER * expectedRate);
    long millis = (long) (DEADLINE_SHARE * deadlineMillis);
    boolean drains = heldMillis <= DEADLINE_SHARE * Math.min(deadlineMillis, heldDeadlineMillis);
    boolean leavesRoom = !outlook.needsNewCallsRoom() && !(limited && needs(1 - LEFT_OVER));
    return switch (place) {
      case AHEAD -> leavesRoom;
      case AT_RISK -> leavesRoom && outlook.hasRoomBehind(held, millis);
      case BEHIND -> drains && outlook.hasRoomBehind(held, millis);
      case RETURNING -> (drains || !limited) && outlook.hasRoomBehind(held, millis);
    };
  }
}
