/**
 * Messages between shards. They leave in densely numbered parcels, on one channel for each source
 * shard, destination shard and lane, and take effect once and in order.
 */
package dev.skald.core.channel;
