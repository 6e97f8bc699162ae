package dev.skald.testkit.cluster;

import org.jspecify.annotations.Nullable;

/** Stands in for a handler that does not return in time, which one thread can't really have. */
public final class Hang extends Error {
  private static final long serialVersionUID = 1;
  private static final ThreadLocal<@Nullable Hang[]> WANTED =
      ThreadLocal.withInitial(() -> new Hang[1]);

  /** Whether the handler returns soon after it has been abandoned. */
  final boolean returnsLate;

  private Hang(boolean returnsLate) {
    super("a handler never returned", null, false, false);
    this.returnsLate = returnsLate;
  }

  /** Called by a handler: its loop stands still, until the watchdog abandons the turn. */
  public static void thisTurn() {
    WANTED.get()[0] = new Hang(false);
  }

  /** As {@link #thisTurn}, but the handler then turns out to have been merely slow. */
  public static void returnLate() {
    WANTED.get()[0] = new Hang(true);
  }

  static void throwIfWanted() {
    @Nullable Hang[] wanted = WANTED.get();
    Hang hang = wanted[0];
    if (hang != null) {
      wanted[0] = null;
      throw hang;
    }
  }
}
