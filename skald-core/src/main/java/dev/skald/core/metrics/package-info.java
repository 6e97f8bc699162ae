/** What a shard counts, for metrics and the console. */
package dev.skald.core.metrics;
