package dev.skald.testkit.cluster;

import dev.skald.core.port.Settings;

/**
 * The size of a simulated cluster.
 *
 * @param slowHandlers whether some turns take milliseconds, rather than no time at all
 */
public record Layout(int nodes, int loops, int shards, Settings settings, boolean slowHandlers) {
  public Layout(int nodes, int loops, int shards, Settings settings) {
    this(nodes, loops, shards, settings, false);
  }
}
