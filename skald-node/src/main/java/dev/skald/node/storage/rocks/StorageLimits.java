package dev.skald.node.storage.rocks;

import java.time.Duration;

/**
 * What an operator can set for a node's storage.
 *
 * @param memoryBytes what the stores may take, outside the heap, for their cache and filters
 * @param filesPerStore how many of its tables a store may keep open
 * @param retainedLogBytes how much of the log to keep for peers that lag
 * @param retention how long clients' keys and ended sagas are kept
 * @param eraseWithin how soon deleted data must have left the disk
 * @param directReads whether the stores' reads bypass the kernel's page cache
 */
public record StorageLimits(
    long memoryBytes,
    int filesPerStore,
    long retainedLogBytes,
    Duration retention,
    Duration eraseWithin,
    boolean directReads) {
  /** The time from one of the {@code Eraser}'s passes to the next. */
  public long erasePeriodMillis() {
    return eraseWithin.toMillis() / 4;
  }
}
