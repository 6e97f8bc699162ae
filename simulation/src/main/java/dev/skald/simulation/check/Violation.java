package dev.skald.simulation.check;

import org.jspecify.annotations.Nullable;

/** A broken {@link Invariant}, with the evidence. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Violation(Invariant invariant, String evidence, @Nullable Throwable cause) {
    super(invariant + ": " + evidence, cause);
  }
}
