package dev.skald.core.channel;

import dev.skald.model.wire.Input;

/** Stored by position: add only at the end. */
public enum Lane {
  /** Undos and steps' replies, which go ahead of new work. */
  URGENT,
  /** What handlers send, and callbacks. Bulk work may pile up here. */
  EVENTS,
  /** Sagas' steps, and the releases of their keys. */
  STEPS;

  private static final Lane[] ALL = values();

  public static Lane read(Input in) {
    return in.oneOf(ALL);
  }
}
