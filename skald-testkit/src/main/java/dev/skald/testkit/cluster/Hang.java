package dev.skald.testkit.cluster;

/** Stands in for a handler that never returns, which one thread can't really have. */
public final class Hang extends Error {
  private static final long serialVersionUID = 1;
  private static final ThreadLocal<boolean[]> WANTED =
      ThreadLocal.withInitial(() -> new boolean[1]);

  private Hang() {
    super("a handler never returned", null, false, false);
  }

  /** Called by a handler: its loop stands still, until the watchdog abandons the turn. */
  public static void thisTurn() {
    WANTED.get()[0] = true;
  }

  static void throwIfWanted() {
    boolean[] wanted = WANTED.get();
    if (wanted[0]) {
      wanted[0] = false;
      throw new Hang();
    }
  }
}
