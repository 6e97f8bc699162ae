package dev.skald.api;

/** The message that an object gets when an action or a saga that it started has ended. */
public non-sealed interface Callback<S, R> extends Message<S> {
  /** Returns the new state. If it throws, it is tried again. */
  S apply(S state, Outcome<R> outcome, Turn<S> turn);

  /**
   * Returns the new state after an action has {@linkplain Retry#withMaxAttempts given up}. It may
   * or may not have been applied. If an operator later settles it, {@link #apply} follows.
   */
  default S unknown(S state, String reason, Turn<S> turn) {
    return state;
  }

  /**
   * Returns the new state after a saga has completed with a result that was too large to keep. It
   * runs in place of {@link #apply}. By default it throws, so the callback is listed as stalled
   * until a build overrides this.
   */
  default S completedWithoutResult(S state, String reason, Turn<S> turn) {
    throw new IllegalStateException(
        "its saga completed, but " + reason + "; override completedWithoutResult to take that");
  }
}
