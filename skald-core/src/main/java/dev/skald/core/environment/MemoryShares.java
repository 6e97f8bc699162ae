package dev.skald.core.environment;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import dev.skald.core.memory.Budgets;
import dev.skald.core.port.Settings;
import org.jspecify.annotations.Nullable;

/** Divides a node's memory among the replicas that it now has. Any thread may use it. */
public final class MemoryShares {
  private record Division(Topology topology, Settings each) {}

  private final int node;
  private final ClusterMap clusterMap;
  private final Settings configured;
  private final Budgets budgets;
  private volatile @Nullable Division latest;

  public MemoryShares(int node, ClusterMap clusterMap, Settings configured) {
    this.node = node;
    this.clusterMap = clusterMap;
    this.configured = configured;
    budgets = new Budgets(configured.heapBytes());
  }

  /** What bounds the sum of the replicas' holdings, whatever their shares. */
  public Budgets budgets() {
    return budgets;
  }

  @SuppressWarnings("ReferenceEquality") // To compare topologies would cost more than it saves.
  public Settings each() {
    Topology topology = clusterMap.topology();
    Division division = latest;
    if (division == null || division.topology != topology) {
      division = new Division(topology, configured.sharedAmong(topology.shardsOn(node).size()));
      latest = division;
    }
    return division.each;
  }
}
