package dev.skald.api;

/** A client's message that changes an object and returns a result. */
public non-sealed interface Command<S, R> extends Message<S> {
  /** Returns {@link Turn#reply}. Throwing discards everything that the turn did. */
  Reply<S, R> apply(S state, Turn<S> turn) throws Refusal;
}
