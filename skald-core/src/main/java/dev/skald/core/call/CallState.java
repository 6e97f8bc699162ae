package dev.skald.core.call;

import dev.skald.core.state.WorkInvariant;
import java.util.Set;

/**
 * What the service may have seen of an unsettled call, between its attempts. The state follows from
 * the call's {@link AttemptStats}, and every attempt is saved as {@link #IN_DOUBT} before it
 * begins, so that is what the next leader finds. An operator may settle a call in any state, or
 * start its present action afresh.
 */
enum CallState {
  /** Nothing of the call can stand. */
  UNSENT,

  /** An earlier action has passed the call on, and nothing of the present one can stand. */
  HANDED_OVER,

  /** The present action may have been applied. */
  IN_DOUBT;

  /** What can become of a call with no operator, and the states in which each may happen. */
  enum Transition {
    /** An attempt has given a result. The call ends. */
    APPLY(UNSENT, HANDED_OVER, IN_DOUBT),

    /** An attempt has named a successor. The call is {@code HANDED_OVER}. */
    HAND_OVER(UNSENT, HANDED_OVER, IN_DOUBT),

    /** An attempt has settled nothing. The call is {@code IN_DOUBT}. */
    FAIL(UNSENT, HANDED_OVER, IN_DOUBT),

    /** An attempt has failed with nothing sent. The call is as it was before. */
    TAKE_BACK(UNSENT, HANDED_OVER),

    /** An attempt was refused. The call ends or, if it must be applied, is no longer in doubt. */
    REFUSE(UNSENT, HANDED_OVER),

    /** The same, by an answer that speaks for every attempt under its key. */
    REFUSE_KEY(UNSENT, HANDED_OVER, IN_DOUBT),

    /** Its saga no longer wants it. The call ends, with no undo. */
    DROP(UNSENT);

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    private final Set<CallState> from;

    Transition(CallState... from) {
      this.from = Set.of(from);
    }

    /** Throws if this may not happen to a call in that state. */
    void requireFrom(CallState state) {
      if (!from.contains(state)) {
        throw WorkInvariant.CALL_TRANSITIONS.broken("one that is " + state + " would " + this);
      }
    }
  }

  static CallState of(AttemptStats stats) {
    return stats.inDoubt() ? IN_DOUBT : stats.progress().successor() == null ? UNSENT : HANDED_OVER;
  }
}
