/**
 * Carries the frames that any node may have for any other: through a few neighbours in a large
 * cluster, and around a link that has failed in a cluster of any size.
 */
package dev.skald.core.relay;
