package dev.skald.model.value;

import org.jspecify.annotations.Nullable;

/** What one turn has read, from its state and its collections, that this build has no field for. */
public final class UnknownFields {
  static final int MAX_SHOWN = 300;

  /** The unknown fields at the state's top level, which are written back with it. */
  String kept = "";

  private @Nullable String lost;

  /** Notes something that has nowhere to be kept, unless {@code what} is null. */
  void lose(@Nullable String what) {
    lost = lost == null ? what : lost;
  }

  public boolean anyLost() {
    return lost != null;
  }

  /** Stops a turn whose write could erase something, or whose refusal may come of its absence. */
  public void requireNoneLost() {
    if (lost != null) {
      throw new UnreadableException(
          Excerpt.of(lost, MAX_SHOWN)
              + ", which a write would erase. Deploy a build that has it, or add a migration");
    }
  }

  /** Stops a migration from dropping a field unseen. */
  void requireNone() {
    if (lost != null) {
      throw new UnreadableException(Excerpt.of(lost, MAX_SHOWN));
    } else if (!kept.isEmpty()) {
      String first = kept.substring(0, kept.indexOf("\":") + 1);
      throw new UnreadableException(
          "the state lacks the stored field " + Excerpt.of(first, MAX_SHOWN));
    }
  }
}
