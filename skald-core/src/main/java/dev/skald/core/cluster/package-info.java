/** The cluster's map: its nodes, its shards, and where each shard's replicas are. */
package dev.skald.core.cluster;
