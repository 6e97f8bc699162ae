/**
 * The replicas on one loop. {@code ShardRunner} is the way in, {@code Replicas} opens and drops
 * them, and a {@code Shard} joins one replica's state to its Raft group and, while it leads, to the
 * {@code Proposer} of its batches.
 */
package dev.skald.core.shard;
