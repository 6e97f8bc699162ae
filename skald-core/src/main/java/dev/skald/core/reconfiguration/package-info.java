/** Moving a shard's replica to another node, and splitting a shard. See docs/replication.md. */
package dev.skald.core.reconfiguration;
