package dev.skald.core.shard;

import dev.skald.core.scheduler.Load;

/**
 * What one loop carries, as of a tick.
 *
 * @param turns what the shards that it leads have run in the last second
 * @param congestedMillis how long it has been congested without a break
 */
record Burden(Load load, long turns, long congestedMillis) {}
