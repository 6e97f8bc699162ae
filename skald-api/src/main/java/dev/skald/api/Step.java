package dev.skald.api;

/** A saga's change to one object, with its undo. Clients can call neither. */
public non-sealed interface Step<S> extends Message<S> {
  /** Returns the new state. Refusing or throwing changes nothing, and undoes the saga. */
  S apply(S state, Turn<S> turn) throws Refusal;

  /**
   * Runs once, and only if {@link #apply} took effect. If it throws, it is tried again. It may not
   * {@linkplain Turn#delete delete} its object.
   */
  S undo(S state, Turn<S> turn);

  /** Addresses this step to the object with that key. */
  default Work<Void> to(String key) {
    return new Work.OnObject<>(this, key);
  }
}
