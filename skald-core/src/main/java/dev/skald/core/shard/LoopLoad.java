package dev.skald.core.shard;

import dev.skald.core.scheduler.Load;

/**
 * What one loop carries, as of a tick.
 *
 * @param turns what the shards that it leads have run in the last second
 * @param congestedMillis how long it has been congested without a break
 */
record LoopLoad(Load load, long turns, long congestedMillis) {
  private static final long STRAINED_MILLIS = 2000;

  /** Whether it is offered more than it can run. Refusals don't say: they spread among shards. */
  boolean strained() {
    return congestedMillis >= STRAINED_MILLIS;
  }
}
