/**
 * One replica of a shard's Raft group.
 *
 * <p>MicroRaft decides who leads, which entries a follower keeps and what is committed. Only {@code
 * Consensus} and {@code Models} touch it. The rest decides when and what to send, waits for the
 * disk, guards against a disk that has gone back in time, and moves snapshots.
 */
package dev.skald.core.replication;
