package dev.skald.api;

/** A client's message that changes an object and returns a result. */
public non-sealed interface Command<S, R> extends Message<S> {
  /** Returns {@link Turn#reply}. Throwing discards everything that the turn did. */
  Reply<S, R> apply(S state, Turn<S> turn) throws Refusal;

  /** Addresses this command to the object with that key, as a step for {@link Plan#finish}. */
  default FinalWork<R> to(String key) {
    return new FinalWork.OnObject<>(this, key);
  }
}
