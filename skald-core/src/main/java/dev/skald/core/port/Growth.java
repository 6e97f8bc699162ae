package dev.skald.core.port;

import java.time.Duration;

/**
 * How a cluster follows its nodes.
 *
 * @param shardsPerNode shards are split while there are fewer than this for each node
 * @param rebuildAfter how long a node must be silent before its replicas are rebuilt elsewhere
 * @param firstRest how long a node that was too slow for its load leads nothing, the first time
 */
public record Growth(int shardsPerNode, Duration rebuildAfter, Duration firstRest) {
  public static final Duration DEFAULT_REBUILD_AFTER = Duration.ofMinutes(5);

  public Growth(int shardsPerNode, Duration rebuildAfter) {
    this(shardsPerNode, rebuildAfter, Duration.ofMinutes(2));
  }
}
