package dev.skald.api;

/** The message that an object gets when an action or a saga that it started has ended. */
public non-sealed interface Callback<S, R> extends Message<S> {
  /** Returns the new state. If it throws, it is tried again. */
  S apply(S state, Outcome<R> outcome, Turn<S> turn);
}
