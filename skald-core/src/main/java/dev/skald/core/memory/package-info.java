/** Bounds what all of a node's shards hold in the heap together. */
package dev.skald.core.memory;
