package dev.skald.api;

import java.util.function.Function;

/**
 * Stands in a plan for a value that is known once a step has run. Read it with {@link
 * Progress#get}.
 */
public sealed interface Result<R> {
  /** A value computed from this one. */
  default <T> Result<T> map(Function<R, T> function) {
    return new Mapped<>(this, function);
  }

  /** The result of the plan's step at {@code index}. */
  sealed interface OfStep<R> extends Result<R> permits Planned, FellBack {
    int index();
  }

  /** Made by {@link Planned.Single#fellBack}. */
  record FellBack(int index) implements OfStep<Boolean> {}

  /** Made by {@link #map}. */
  record Mapped<F, R>(Result<F> from, Function<F, R> function) implements Result<R> {}
}
