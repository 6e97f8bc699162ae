package dev.skald.node;

/**
 * How many of the {@link Training}'s requests a node should have answered before it takes clients,
 * and before it leads. Both grow with the load that awaits it.
 */
record TrainingNeed(long toTakeClients, long toLead) {
  /** For a node that can't tell how great the load is. */
  static final TrainingNeed WHOLE = new TrainingNeed(Long.MAX_VALUE, Long.MAX_VALUE);

  /** The load is counted as one request for each so many bytes of log. */
  private static final double BYTES_A_REQUEST = 1 << 10;

  /** Further cores don't help cold code, since each loop has only one. */
  private static final int MOST_CORES = 4;

  /** Cold code passes this many requests a second on to their leaders. */
  private static final int PASSED_ON_COLD = 2000;

  /** One core leads this many cold. More lead far more, since the compilers then have their own. */
  private static final int LED_COLD = 32;

  /** A node of one core trains on this many seconds' worth of its load before it leads. */
  private static final int SECONDS_TO_LEAD = 40;

  /** {@code bytesASecond} is what the node's shards log together. */
  static TrainingNeed of(double bytesASecond, int allCores) {
    int cores = Math.min(allCores, MOST_CORES);
    double requests = bytesASecond / BYTES_A_REQUEST;
    if (requests < LED_COLD * cores * cores * cores) {
      return new TrainingNeed(0, 0);
    }
    return new TrainingNeed(
        (long) Math.max(0, requests - PASSED_ON_COLD), (long) (SECONDS_TO_LEAD * requests / cores));
  }
}
