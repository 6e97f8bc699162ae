/**
 * A shard's leader: decides what work goes into each batch, and sends outputs as batches commit.
 */
package dev.skald.core.leader;
