/**
 * Carries frames between nodes: gathers them for each peer, finds out which peers answer, and
 * relays frames around a link that has failed.
 */
package dev.skald.core.relay;
