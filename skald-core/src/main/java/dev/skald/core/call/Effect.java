package dev.skald.core.call;

import static dev.skald.core.call.EffectState.APPLIED;
import static dev.skald.core.call.EffectState.ASKED;
import static dev.skald.core.call.EffectState.KEY_REFUSED;
import static dev.skald.core.call.EffectState.NONE;
import static dev.skald.core.call.EffectState.OPEN;
import static dev.skald.core.call.EffectState.REFUSED;
import static dev.skald.core.call.EffectState.REJECTED;
import static dev.skald.core.call.EffectState.TURNED_AWAY;
import static dev.skald.core.call.EffectState.UNKNOWN;
import static dev.skald.core.call.EffectState.UNSENT;

import dev.skald.api.Refusal;
import dev.skald.api.RetryLater;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.usercode.Failure;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Follows an action's one effect through an attempt, and says which of the action's outcomes agree
 * with it. Its {@link AttemptHandle} guards it.
 */
final class Effect {
  private final boolean earlierAttemptInDoubt;

  /** Whether that doubt is only of a client of the action's own: see {@link FailedLogins}. */
  private final boolean onlyLoginsFailed;

  private EffectState state = NONE;

  /** Whether this attempt has sent the request before, so that its key may be bound to it. */
  private boolean sentBefore;

  /** Whether the service may also have taken that one. */
  private boolean earlierSendInDoubt;

  /** Whether a send of this attempt has ended, and the service may have let it in. */
  private boolean letIn;

  private boolean harmless;

  /** Why the latest send was not applied, or null. */
  private @Nullable Throwable failure;

  Effect(boolean earlierAttemptInDoubt, boolean onlyLoginsFailed) {
    this.onlyLoginsFailed = onlyLoginsFailed;
    this.earlierAttemptInDoubt = earlierAttemptInDoubt;
  }

  EffectState state() {
    return state;
  }

  void asked() {
    sentBefore |= state != NONE && state != UNSENT;
    earlierSendInDoubt |= state == UNKNOWN || state == REJECTED;
    state = state.become(ASKED);
    failure = null;
  }

  void left() {
    state = state.become(OPEN);
  }

  void ended(EffectState end, @Nullable Throwable cause) {
    state = state.become(end);
    letIn |= end != UNSENT && end != TURNED_AWAY;
    failure = cause;
  }

  /** The action has declared that the call's outcome does not depend on it. */
  void declareHarmless() {
    harmless = true;
  }

  /** Whether an earlier attempt, or an earlier send of this one, may have been applied. */
  boolean earlierInDoubt() {
    return (earlierAttemptInDoubt && !(onlyLoginsFailed && state != NONE)) || earlierSendInDoubt;
  }

  /** Whether the service may have let in any send of this attempt. */
  boolean mayBeLetIn() {
    return letIn || state == OPEN;
  }

  /** Whether a refusal of the call would leave it behind. */
  boolean stands() {
    return state == APPLIED && !harmless;
  }

  /** Whether the attempt, once it has ended, is known to have sent nothing. */
  boolean neverLeft() {
    return (state == ASKED || state == UNSENT) && !sentBefore;
  }

  /**
   * Whether it was applied, or refused for every send. One that merely never left is not settled: a
   * decision that rested on that would come out otherwise after a restore.
   */
  boolean isSettled() {
    return state == APPLIED || state == KEY_REFUSED || (state == REFUSED && !earlierInDoubt());
  }

  /** An action may make a result of a refusal, but an undo that was refused has undone nothing. */
  boolean allowsResult(boolean ofUndo) {
    return harmless || (ofUndo ? state == APPLIED : isSettled());
  }

  /** Why the action's refusal does not show that it has had no effect, or null if it does. */
  @Nullable String against(Refusal refusal) {
    if (stands()) {
      return "its request or blocking call has been applied. " + Successor.FINISH_OR_UNDO;
    } else if (state == OPEN) {
      return "its request or blocking call was still open, and may have been applied";
    }
    boolean inDoubt = earlierInDoubt() || state == UNKNOWN;
    return inDoubt && !refusal.isKeyChecked() ? Ending.Refused.IN_DOUBT : null;
  }

  /** Fails the attempt for breaking that rule, and keeps any wait that the service asked for. */
  RetryLater retryFor(String rule) {
    return new RetryLater(
        failure == null ? rule : rule + ". It failed with " + Failure.describe(failure),
        failure instanceof RetryLater later ? later.delay() : Duration.ZERO);
  }
}
