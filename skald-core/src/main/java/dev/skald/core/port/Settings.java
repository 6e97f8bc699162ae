package dev.skald.core.port;

import dev.skald.core.memory.Budgets;
import java.time.Duration;

/**
 * What an operator can set for the core.
 *
 * @param retention how long clients' keys, finished sagas and journals are kept
 * @param checkpointBytes how much of a shard's log is held in memory before a checkpoint. A replica
 *     holds up to three times this.
 * @param queueWindow how many of a shard's next timers, or calls to one service, are in memory
 * @param eraseWithin how soon deleted data must leave the disks
 * @param cacheBytes how much of its objects a shard's leader keeps in memory
 * @param replicas how many replicas of those sizes the node has memory for
 * @param heapBytes the part of the node's heap that its {@link Budgets} divide
 */
public record Settings(
    Duration retention,
    int checkpointBytes,
    int queueWindow,
    Duration eraseWithin,
    long cacheBytes,
    int replicas,
    long heapBytes) {

  public static final int LEAST_CHECKPOINT_BYTES = 1 << 20;

  public static final Settings DEFAULT = new Settings(Duration.ofHours(24), 16 << 20, 8192);

  public Settings(Duration retention, int checkpointBytes, int queueWindow) {
    this(
        retention,
        checkpointBytes,
        queueWindow,
        Duration.ofHours(24),
        checkpointBytes / 2,
        Integer.MAX_VALUE,
        Budgets.BOUNDLESS);
  }

  /** With sizes that let {@code count} replicas fit in the same memory, down to a least size. */
  public Settings sharedAmong(int count) {
    if (count <= replicas) {
      return this;
    }
    int least = Math.min(checkpointBytes, LEAST_CHECKPOINT_BYTES);
    int checkpoint = Math.clamp((long) checkpointBytes * replicas / count, least, checkpointBytes);
    return new Settings(
        retention,
        checkpoint,
        queueWindow,
        eraseWithin,
        cacheBytes * replicas / count,
        count,
        heapBytes);
  }
}
