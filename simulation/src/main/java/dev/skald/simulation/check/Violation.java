package dev.skald.simulation.check;

import org.jspecify.annotations.Nullable;

/** A broken {@link Invariant}, with the evidence. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Invariant invariant;

  public Violation(Invariant invariant, String evidence, @Nullable Throwable cause) {
    super(invariant + ": " + evidence, cause);
    this.invariant = invariant;
  }

  public Invariant invariant() {
    return invariant;
  }
}
