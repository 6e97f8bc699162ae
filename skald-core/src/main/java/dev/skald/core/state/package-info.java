/**
 * A shard's state, as a sorted map of rows in layers: the leader's uncommitted changes, then
 * committed batches not yet checkpointed, then the store. A log entry is one batch of row changes
 * and of the records of resident work.
 */
package dev.skald.core.state;
