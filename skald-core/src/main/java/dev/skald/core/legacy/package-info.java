/**
 * Reads what earlier releases stored, and migrates it. Nothing here writes an earlier format, and
 * no leader starts until its shard's migration has committed.
 */
package dev.skald.core.legacy;
