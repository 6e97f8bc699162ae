package dev.skald.simulation;

import dev.skald.api.App;
import dev.skald.core.cluster.Topology;
import dev.skald.core.log.LogLimits;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.util.List;

/**
 * The machines of a cluster that is simulated to measure it.
 *
 * @param loops each host's, and each leads a shard
 */
record Site(int hosts, int loops, int routers, int routerLoops, int roundTripMicros) {
  static final int ROUTER_LOOPS = 4;

  // Far less than a real node has, so that a thousand fit in one heap.
  private static final Settings SETTINGS =
      new Settings(Settings.DEFAULT.retention(), 2 << 20, Settings.DEFAULT.queueWindow());
  private static final LogLimits LOG = new LogLimits(64 << 10, 64 << 10, 4 << 20);

  Site(int hosts, int loops, int routers, int roundTripMicros) {
    this(hosts, loops, routers, ROUTER_LOOPS, roundTripMicros);
  }

  /** Gives a healthy cluster, whose links keep their order and whose work takes no time yet. */
  Cluster found(App app) {
    Layout layout = new Layout(hosts, loops, loops * hosts, SETTINGS).withRouters(routers);
    Growth growth = new Growth(loops, Growth.DEFAULT_REBUILD_AFTER);
    Cluster cluster = new Cluster(app, layout.with(LOG).with(growth, 0), 1, null);
    cluster.network().setRoundTripMicros(roundTripMicros);
    cluster.network().keepOrder();
    for (Node router : routersOf(cluster)) {
      router.setClientLoops(Math.max(0, routerLoops - loops));
      router.crash();
      router.start();
    }
    while (!cluster.healthy()) {
      cluster.time().runFor(100);
    }
    cluster.time().runFor(routers == 0 ? 0 : 2200); // Hosts settle on routers that are steady.
    return cluster;
  }

  List<Node> routersOf(Cluster cluster) {
    return cluster.nodes().subList(hosts, hosts + routers);
  }

  /** The nodes that take the clients. */
  List<Node> entrancesOf(Cluster cluster) {
    return routers == 0 ? cluster.nodes() : routersOf(cluster);
  }

  /** Three hosts that replicate together. */
  static List<Node> someTrio(Cluster cluster) {
    return cluster.topology().shardOf(Topology.HASHES / 3).nodes().stream()
        .map(cluster::node)
        .toList();
  }
}
