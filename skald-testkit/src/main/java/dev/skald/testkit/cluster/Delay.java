package dev.skald.testkit.cluster;

/** Stands in for a slow handler, without keeping the simulation's one thread. */
public final class Delay {
  private static final ThreadLocal<long[]> WANTED = ThreadLocal.withInitial(() -> new long[1]);

  /** Spares each reading of a simulated clock a look at the thread, unless some test needs it. */
  private static volatile boolean used;

  private Delay() {}

  /** Called by the application's code: this run of it takes that much longer. */
  public static void thisTurn(long micros) {
    used = true;
    WANTED.get()[0] += micros;
  }

  /** What the code that is running has asked for so far. */
  static long pendingMicros() {
    return used ? WANTED.get()[0] : 0;
  }

  static long takeMicros() {
    long[] wanted = WANTED.get();
    long micros = wanted[0];
    wanted[0] = 0;
    return micros;
  }
}
