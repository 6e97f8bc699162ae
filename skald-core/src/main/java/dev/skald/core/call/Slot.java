package dev.skald.core.call;

import dev.skald.core.state.Key;
import org.jspecify.annotations.Nullable;

/**
 * An unsettled call, and where it is kept. It follows a resident call to the row that it spills to.
 */
final class Slot {
  final String service;

  /** Its number among the {@link ResidentCalls}, or 0 if it was found as a row. */
  final long number;

  CallQueue queue;
  long due;
  Call call;

  /** Null while it is resident. */
  @Nullable Key row;

  /** Whether this leader passes over it, as it does while an attempt is under way. */
  boolean taken;

  /** Whether a replay has it, and whether it has changed since. */
  boolean logged;

  boolean changed;

  Slot(String service, long number, CallQueue queue, long due, Call call) {
    this.service = service;
    this.number = number;
    this.queue = queue;
    this.due = due;
    this.call = call;
  }
}
