package dev.skald.model.value;

import org.jspecify.annotations.Nullable;

/** The state of a read of a value whose records have other fields than this build's. */
final class LenientRead {
  /** Whether an absent field may be taken for zero. In a state, that would be written back. */
  final boolean zeroes;

  /** Where the value begins if it is a state, whose own unknown fields are kept, or else -1. */
  final int stateAt;

  /** The part of the initial state at the place that is being read, if it has one. */
  @Nullable Object initial;

  /** The state's own unknown fields. */
  String kept = "";

  /** The first unknown field that has nowhere to be kept. */
  @Nullable String lost;

  /** The first such field that is not null. */
  @Nullable String lostValue;

  LenientRead(boolean zeroes, int stateAt, @Nullable Object initial) {
    this.zeroes = zeroes;
    this.stateAt = stateAt;
    this.initial = initial;
  }
}
