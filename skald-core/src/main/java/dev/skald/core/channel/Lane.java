package dev.skald.core.channel;

import dev.skald.core.wire.Input;

/** Stored by position: add only at the end. */
public enum Lane {
  /** Undos and steps' replies, which go ahead of new work. */
  URGENT,
  /** Everything else. */
  ORDINARY,
  /** Later steps, sent before their batch commits. Not safe across a change of leader. */
  AHEAD;

  private static final Lane[] ALL = values();

  static Lane read(Input in) {
    return in.oneOf(ALL);
  }
}
