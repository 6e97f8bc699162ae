package dev.skald.core.log;

/**
 * The sizes of a log, in bytes.
 *
 * @param smallestSegment the size of the first segments; later ones grow with the log
 * @param largestSegment the size of the segments that are recycled
 * @param retained how large the log may be before checkpointed entries are dropped
 */
public record LogLimits(int smallestSegment, int largestSegment, long retained) {
  /** The limits of a real node. */
  public static LogLimits retaining(long bytes) {
    int smallest = 1 << 20;
    return new LogLimits(
        smallest, Math.clamp(Long.highestOneBit(bytes / 16), smallest, 32 << 20), bytes);
  }
}
