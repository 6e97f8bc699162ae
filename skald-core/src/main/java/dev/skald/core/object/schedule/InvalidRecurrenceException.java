package dev.skald.core.object.schedule;

/** A handler asked for a recurrence that is malformed, never occurs or can't be kept. */
public final class InvalidRecurrenceException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  InvalidRecurrenceException(String problem) {
    super(problem);
  }
}
