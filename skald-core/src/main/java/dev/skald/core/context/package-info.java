/**
 * What all parts of a shard's leader share: rows, time, the output gate and the way into user code.
 */
package dev.skald.core.context;
