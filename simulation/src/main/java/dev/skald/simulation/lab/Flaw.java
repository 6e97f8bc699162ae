package dev.skald.simulation.lab;

import dev.skald.testkit.cluster.Hang;
import dev.skald.testkit.cluster.MidTurn;

/**
 * Makes a handler throw or hang the first {@code times} that it runs, after it has done its work.
 */
public record Flaw(String tag, int times, boolean hangs) {
  public static final Flaw NONE = new Flaw("", 0, false);

  public static Flaw throwing(String tag, int times) {
    return new Flaw(tag, times, false);
  }

  public static Flaw hanging(String tag, int times) {
    return new Flaw(tag, times, true);
  }

  /** Gives {@code result} back, unless the flaw strikes. */
  <T> T pass(T result) {
    MidTurn.reached();
    if (times > 0 && Lab.strikes(tag, times)) {
      if (!hangs) {
        throw new IllegalStateException("flaw " + tag);
      }
      Hang.thisTurn();
    }
    return result;
  }
}
