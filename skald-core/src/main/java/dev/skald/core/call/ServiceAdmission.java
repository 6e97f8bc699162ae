package dev.skald.core.call;

import dev.skald.core.state.Key;
import java.util.function.ToLongFunction;

/**
 * Says whether one shard's backlog for a service leaves room for a new saga. By Little's law, a
 * backlog lasts for its size divided by the rate at which it drains. A saga is refused if its call
 * would wait too long, or would take a turn that held-back steps need to meet their own deadlines.
 */
final class ServiceAdmission {
  /**
   * The share of the service's rate that a backlog gets while new calls come at the normal rate.
   */
  private static final double LEFT_OVER = 1 - 1 / Budget.PACE;

  /** The share of a saga's deadline within which the backlog must be gone. */
  private static final double DEADLINE_SHARE = 0.8;

  /**
   * While calls wait, the expected rate falls by this factor a second, down to the measured one.
   */
  private static final double DECAY = 0.85;

  private final ServiceQueue calls;
  private final double declaredRate;
  private double expectedRate;
  private long secondEnd;

  /** The whole deadline of the oldest held-back step, taken as typical of the rest. */
  private long heldDeadlineMillis = Long.MAX_VALUE;

  // In this second: the attempts that shortened a queue, and those that the service settled.
  private int drained;
  private int answers;

  private int answersPerSecond;

  /** {@code declaredRate} is the shard's share of the service's limit a second, or 0. */
  ServiceAdmission(ServiceQueue calls, double declaredRate, double pace, long now) {
    this.calls = calls;
    this.declaredRate = declaredRate;
    expectedRate = Math.max(pace, declaredRate);
    secondEnd = now + 1000;
  }

  void ended(boolean firstAttempt, boolean answered) {
    drained += firstAttempt || answered ? 1 : 0;
    answers += answered ? 1 : 0;
  }

  int answersPerSecond() {
    return answersPerSecond;
  }

  void advance(long now, double pace, ToLongFunction<Call> millisLeft) {
    boolean newSecond = now >= secondEnd;
    Key oldest = calls.firstDue(CallQueue.HELD_STEPS);
    if (oldest == null) {
      heldDeadlineMillis = Long.MAX_VALUE;
    } else if (newSecond || heldDeadlineMillis == Long.MAX_VALUE) {
      heldDeadlineMillis = millisLeft.applyAsLong(calls.get(oldest));
      heldDeadlineMillis +=
          Math.min(
              calls.waitedMillis(CallQueue.HELD_STEPS),
              Long.MAX_VALUE - Math.max(0, heldDeadlineMillis));
    }
    if (newSecond) {

      expectedRate =
          Math.max(drained, hasBacklog() ? DECAY * expectedRate : Math.max(pace, declaredRate));
      answersPerSecond = answers;
      drained = answers = 0;
      secondEnd = now + 1000;
    }
  }

  boolean hasBacklog() {
    return Math.max(calls.waitedMillis(CallQueue.NEW), calls.waitedMillis(CallQueue.HELD_STEPS))
        > Throttle.HOLD_MILLIS;
  }

  /**
   * Held-back steps count only if the saga's call would join them, or take their share of a
   * declared limit. Where only the budget holds them, a refusal would gain nothing: its client
   * would come back as a new one.
   */
  boolean admits(long deadlineMillis, int inFlight, boolean wouldBeHeld, boolean limited) {
    // New calls go in order, at the whole rate. In a burst, all in flight may be about to end.
    double newWaited = Math.max(1, calls.waitedMillis(CallQueue.NEW));
    double newMillis =
        calls.size(CallQueue.NEW) / Math.max(expectedRate / 1000, inFlight / newWaited);
    double held =
        calls.size(CallQueue.HELD_STEPS) + Math.max(0, calls.size(CallQueue.RETRIES) - inFlight);
    double heldMillis =
        calls.waitedMillis(CallQueue.HELD_STEPS) + 1000 * held / (LEFT_OVER * expectedRate);
    long forHeld =
        wouldBeHeld
            ? Math.min(deadlineMillis, heldDeadlineMillis)
            : limited ? heldDeadlineMillis : Long.MAX_VALUE;
    return newWaited + newMillis <= DEADLINE_SHARE * deadlineMillis
        && heldMillis <= DEADLINE_SHARE * forHeld;
  }
}
