package dev.skald.api;

/** A message that changes an object and returns nothing. Clients, objects and schedules send it. */
public non-sealed interface Event<S> extends Message<S> {
  /** Returns the new state. Throwing discards everything that the turn did. */
  S apply(S state, Turn<S> turn) throws Refusal;

  /** Addresses this event to the object with that key, as a step for {@link Plan#finish}. */
  default FinalWork<Void> to(String key) {
    return new FinalWork.OnObject<>(this, key);
  }
}
