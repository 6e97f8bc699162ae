/**
 * A node's replicas' stores, with their checkpoints, snapshots and upkeep. {@link
 * dev.skald.node.storage.NodeStorage} is the way in.
 */
package dev.skald.node.storage;
