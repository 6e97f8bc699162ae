package dev.skald.api;

/** A {@link Step} whose result is given to later steps and to its own undo. */
public non-sealed interface StepWithResult<S, R> extends Message<S> {
  /** Returns {@link Turn#reply}. Refusing or throwing changes nothing, and undoes the saga. */
  Reply<S, R> apply(S state, Turn<S> turn) throws Refusal;

  /**
   * Runs once, and only if {@link #apply} took effect. If it throws, it is tried again. It may not
   * {@linkplain Turn#delete delete} its object.
   */
  S undo(S state, R result, Turn<S> turn);

  /** Addresses this step to the object with that key. */
  default Work<R> to(String key) {
    return new Work.OnObject<>(this, key);
  }
}
