/** Consistent cuts across shards, and what lets a cluster that is restored from one carry on. */
package dev.skald.core.backup;
