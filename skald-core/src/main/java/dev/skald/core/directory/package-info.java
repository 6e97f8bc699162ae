/** Lists a cluster's nodes, spreads its map, and decides which replicas should move. */
package dev.skald.core.directory;
