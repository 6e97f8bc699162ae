package dev.skald.testkit.cluster;

/** Stands in for a slow handler, without keeping the simulation's one thread. */
public final class Delay {
  private static final ThreadLocal<long[]> WANTED = ThreadLocal.withInitial(() -> new long[1]);

  private Delay() {}

  /** Called by the application's code: this run of it takes that much longer. */
  public static void thisTurn(long micros) {
    WANTED.get()[0] += micros;
  }

  static long takeMicros() {
    long[] wanted = WANTED.get();
    long micros = wanted[0];
    wanted[0] = 0;
    return micros;
  }
}
