/**
 * One replica of a shard's Raft group, with pre-votes, check-quorum, leadership transfer and
 * ReadIndex as in Ongaro's dissertation.
 *
 * <p>{@code Raft} holds the paper's rules, and {@code LeaderState} and {@code FollowerProgress} the
 * leader's share of them. Two things are added: {@code RestartGuard} protects against a disk that
 * has gone back in time, and {@code InSyncSet} lets two members go on without a dead third. Their
 * safety arguments are in docs/replication.md.
 *
 * <p>A replica's states are its {@code Phase}, its {@code Role} and, on a leader, each follower's
 * {@code FollowerProgress.State}. An {@code Invariant} that is broken halts the replica.
 */
package dev.skald.core.replication;
