package dev.skald.core.environment;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import dev.skald.core.memory.Budgets;
import dev.skald.core.port.Settings;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Divides a node's memory among the replicas that it now has. Any thread may use it. */
public final class MemoryShares {
  private record Division(Topology topology, int replicas, Settings each) {}

  private final int node;
  private final ClusterMap clusterMap;
  private final Settings configured;
  private final Budgets budgets;
  private final AtomicInteger leaders = new AtomicInteger();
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

  public Settings each() {
    return division().each;
  }

  /** The node leads this many more shards, or fewer. */
  public void addLeaders(int change) {
    leaders.addAndGet(change);
  }

  /** How many shards the node leads. */
  public int leaders() {
    return leaders.get();
  }

  /** What each leader may cache. Followers cache nothing, so leaders divide their shares too. */
  public long cacheBytes() {
    Division division = division();
    int replicas = Math.max(1, division.replicas);
    return division.each.cacheBytes() * replicas / Math.clamp(leaders.get(), 1, replicas);
  }

  @SuppressWarnings("ReferenceEquality") // To compare topologies would cost more than it saves.
  private Division division() {
    Topology topology = clusterMap.topology();
    Division division = latest;
    if (division == null || division.topology != topology) {
      int replicas = topology.shardsOn(node).size();
      division = new Division(topology, replicas, configured.sharedAmong(replicas));
      latest = division;
    }
    return division;
  }
}
