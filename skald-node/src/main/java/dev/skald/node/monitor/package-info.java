/** Metrics and traces. */
package dev.skald.node.monitor;
