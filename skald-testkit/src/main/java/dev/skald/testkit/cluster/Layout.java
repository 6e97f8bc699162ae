package dev.skald.testkit.cluster;

import dev.skald.core.log.LogLimits;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The size of a simulated cluster, as it is founded.
 *
 * @param slowHandlers whether some turns take milliseconds, rather than no time at all
 * @param zones how many zones the nodes are dealt into, or 0
 * @param log the sizes of each node's log, or null for tiny ones that the seed picks
 * @param routers how many routers follow the {@code nodes}, which hold the shards
 * @param copies of each shard, if there are several nodes
 * @param home the zones that should lead, in order. They are named z0, z1 and so on.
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
    int routers,
    int copies,
    List<String> home) {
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
        0,
        3,
        List.of());
  }

  public Layout(int nodes, int loops, int shards, Settings settings) {
    this(nodes, loops, shards, settings, false);
  }

  public Layout with(Growth growth, int zones) {
    return new Layout(
        nodes, loops, shards, settings, slowHandlers, growth, zones, log, routers, copies, home);
  }

  public Layout with(LogLimits log) {
    return new Layout(
        nodes, loops, shards, settings, slowHandlers, growth, zones, log, routers, copies, home);
  }

  public Layout withRouters(int routers) {
    return new Layout(
        nodes, loops, shards, settings, slowHandlers, growth, zones, log, routers, copies, home);
  }

  public Layout withCopies(int copies) {
    return new Layout(
        nodes, loops, shards, settings, slowHandlers, growth, zones, log, routers, copies, home);
  }

  public Layout withHome(List<String> home) {
    return new Layout(
        nodes, loops, shards, settings, slowHandlers, growth, zones, log, routers, copies, home);
  }

  /** How many nodes there are at first, routers included. */
  public int size() {
    return nodes + routers;
  }
}
