package dev.skald.core.scheduler;

/** Measures one loop's {@link Load}. Only that loop may feed it, and any thread may read it. */
public final class LoadMeter {
  /** The time over which the past fades. */
  private static final double MEMORY_NANOS = 500e6;

  /** No one tick weighs more, however late it is, so that a single pause is not congestion. */
  private static final double MOST_WEIGHT = 0.2;

  /** A sound disk syncs in far less, and the loop may take half of this to notice. */
  private static final long SLOW_SYNC_MILLIS = 2 * Load.QUEUEING_MILLIS;

  private volatile Load load = Load.IDLE;
  private volatile double slowSyncs;
  private boolean begun;
  private long observedAt;
  private long busyBefore;

  LoadMeter() {}

  /**
   * Call it at each tick.
   *
   * @param busyNanos how long the loop has been busy with live work, in all
   * @param waitMillis how late this tick is, or how long the oldest queued work has waited
   */
  public void observe(long nanos, long busyNanos, long waitMillis) {
    long elapsed = nanos - observedAt;
    if (begun && elapsed > 0) {
      double weight = Math.min(MOST_WEIGHT, elapsed / MEMORY_NANOS);
      double busy = Math.clamp((busyNanos - busyBefore) / (double) elapsed, 0, 1);
      double queueing = waitMillis > Load.QUEUEING_MILLIS ? 1 : 0;
      load =
          new Load(
              load.busy() + weight * (busy - load.busy()),
              load.queueing() + weight * (queueing - load.queueing()));
    }
    begun = true;
    observedAt = nanos;
    busyBefore = busyNanos;
  }

  /** Call it at each tick, with how long the oldest write to the log has awaited its sync. */
  public void observeDisk(long tickMillis, long waitMillis) {
    double slow = waitMillis > SLOW_SYNC_MILLIS ? 1 : 0;
    double before = slowSyncs;
    slowSyncs = before + tickMillis * 1e6 / MEMORY_NANOS * (slow - before);
  }

  double slowSyncs() {
    return slowSyncs;
  }

  public Load load() {
    return load;
  }
}
