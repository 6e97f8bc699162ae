package dev.skald.core.call;

import dev.skald.core.state.Key;
import dev.skald.core.state.LinkedTable;
import org.jspecify.annotations.Nullable;

/**
 * An unsettled call, and where it is kept. It follows a resident call to the row that it spills to.
 */
final class Slot extends LinkedTable.Entry<Slot> {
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

  /** What it adds to {@link ResidentCalls#bytes}. */
  int bytes;

  Slot(String service, long number, CallQueue queue, long due, Call call) {
    super((int) number);
    this.service = service;
    this.number = number;
    this.queue = queue;
    this.due = due;
    this.call = call;
  }
}
