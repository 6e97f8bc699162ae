package dev.skald.core.replication;

/** Unwinds from a broken {@link Invariant} to the start of the event, where the replica halts. */
public final class BrokenInvariantException extends RuntimeException {
  private static final long serialVersionUID = 1;

  BrokenInvariantException(String message) {
    super(message);
  }
}
