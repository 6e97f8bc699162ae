package dev.skald.core.environment;

import dev.skald.core.backup.ArchiveQueue;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import dev.skald.core.lease.Leases;
import dev.skald.core.pace.ServicePaces;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Observer;
import dev.skald.core.port.Settings;
import dev.skald.core.routing.Leaders;
import dev.skald.core.scheduler.HostLoad;
import dev.skald.core.usercode.SlowCode;
import dev.skald.model.catalog.Catalog;

/**
 * What all the shards of a node share. Any thread may use it.
 *
 * @param run names this run of the node's process, and so the origin of its loops' clocks. It is
 *     random, and 0 only outside a cluster.
 */
public record Environment(
    int node,
    ClusterMap clusterMap,
    Catalog catalog,
    MemoryShares shares,
    Growth growth,
    Leaders leaders,
    RejoinPacer rejoinPacer,
    SlowCode slowCode,
    Observer observer,
    long run,
    Leases leases,
    ServicePaces paces,
    LingeringWork lingering,
    VitalsBoard vitals,
    HostLoad load,
    ClaimPacer claims,
    ArchiveQueue archive) {

  /** For a node that has just started. */
  public Environment(
      int node,
      ClusterMap clusterMap,
      Catalog catalog,
      Settings settings,
      Growth growth,
      Leaders leaders,
      RejoinPacer rejoinPacer,
      SlowCode slowCode,
      Observer observer,
      long run) {
    this(
        node,
        clusterMap,
        catalog,
        new MemoryShares(node, clusterMap, settings),
        growth,
        leaders,
        rejoinPacer,
        slowCode,
        observer,
        run,
        new Leases(clusterMap, leaders, run),
        new ServicePaces(node),
        new LingeringWork(),
        new VitalsBoard(),
        new HostLoad(),
        new ClaimPacer(),
        new ArchiveQueue());
  }

  /** Its sizes are one replica's share, which shrinks as the node gains replicas. */
  public Settings settings() {
    return shares.each();
  }

  /** The latest known. A later call may give another. */
  public Topology topology() {
    return clusterMap.topology();
  }
}
