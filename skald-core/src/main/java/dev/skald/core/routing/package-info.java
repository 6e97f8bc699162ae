/** Finds each shard's leader, and takes clients' requests there. */
package dev.skald.core.routing;
