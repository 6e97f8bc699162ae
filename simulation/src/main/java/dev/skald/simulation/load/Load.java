package dev.skald.simulation.load;

/**
 * One kind of client. It throws a {@link dev.skald.simulation.check.Violation} when it sees one.
 */
public interface Load {
  /** Starts one more operation, which goes on by itself. */
  void act();

  /** Finds out what has ended, before so much time is skipped that it would be forgotten. */
  default void catchUp() {}

  /** Checks the final state, once everything has ended. */
  void audit();
}
