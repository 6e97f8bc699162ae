package dev.skald.core.call;

/**
 * The queues in which a service's unsettled calls wait, each in order of a due time. They are kept
 * apart so that calls of one kind never hold up another. Stored by position, in three bits, whose
 * last value {@link CallLine} uses.
 */
enum CallQueue {
  /** Calls that have come on time and have not been tried. */
  NEW,
  /**
   * Undos that were held back, are in flight, or have failed once or twice, and steps whose retries
   * were held back until their deadlines.
   */
  UNDOS,
  /** Other calls that are in flight, or have failed once or twice. */
  RETRIES,
  /** Untried steps that were held back. Their sagas have deadlines. */
  HELD_STEPS,
  /** Other untried calls that were held back. */
  HELD_ACTIONS,
  /** Calls that keep failing or must wait long. They are listed as stalled. */
  FAILING,
  /** Calls that are no longer tried. They are listed as stalled, and wait for an operator. */
  PARKED;

  /** Where a call that has not been tried waits once it is held back. */
  static CallQueue heldBack(Call call) {
    return switch (call.purpose()) {
      case STEP -> HELD_STEPS;
      case ACTION, FINAL_STEP, FINAL_TRY -> HELD_ACTIONS;
      case UNDO -> UNDOS;
    };
  }

  /** Where a call is kept from its first attempt on. */
  static CallQueue tried(Call call) {
    return call.purpose() == Call.Purpose.UNDO ? UNDOS : RETRIES;
  }

  boolean holdsOnlyUntried() {
    return this == NEW || this == HELD_STEPS || this == HELD_ACTIONS;
  }
}
