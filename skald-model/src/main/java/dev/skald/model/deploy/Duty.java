package dev.skald.model.deploy;

/**
 * Something that stored work may rely on a handler, an action or a wait for. The names are stored.
 */
public enum Duty {
  /** To run as an event or a schedule. */
  EVENT,
  CALLBACK,
  /** To run as a saga's step, after its point of no return at least. */
  STEP,
  UNDO,
  /** To need no result, where none was stored. */
  NO_RESULT,
  /** The same for the wait that takes a signal. */
  NO_BODY
}
