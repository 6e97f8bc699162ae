package dev.skald.testkit.cluster;

import dev.skald.core.log.LogLimits;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import org.jspecify.annotations.Nullable;

/**
 * The size of a simulated cluster, as it is founded.
 *
 * @param slowHandlers whether some turns take milliseconds, rather than no time at all
 * @param zones how many zones the nodes are dealt into, or 0
 * @param log the sizes of each node's log, or null for tiny ones that the seed picks
 * @param routers how many routers follow the {@code nodes}, which hold the shards
 */
public record Layout(
    int nodes,
    int loops,
    int shards,
    Settings settings,
    boolean slowHandlers,
    Growth growth,
    int zones,
    @Nullable LogLimits log,
    int routers) {
  public Layout(int nodes, int loops, int shards, Settings settings, boolean slowHandlers) {
    this(
        nodes,
        loops,
        shards,
        settings,
        slowHandlers,
        new Growth(0, Growth.DEFAULT_REBUILD_AFTER),
        0,
        null,
        0);
  }

  public Layout(int nodes, int loops, int shards, Settings settings) {
    this(nodes, loops, shards, settings, false);
  }

  public Layout with(Growth growth, int zones) {
    return new Layout(nodes, loops, shards, settings, slowHandlers, growth, zones, log, routers);
  }

  public Layout with(LogLimits log) {
    return new Layout(nodes, loops, shards, settings, slowHandlers, growth, zones, log, routers);
  }

  public Layout withRouters(int routers) {
    return new Layout(nodes, loops, shards, settings, slowHandlers, growth, zones, log, routers);
  }

  /** How many nodes there are at first, routers included. */
  public int size() {
    return nodes + routers;
  }
}
