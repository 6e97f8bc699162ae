package dev.skald.simulation;

import dev.skald.api.App;
import dev.skald.core.log.LogLimits;
import dev.skald.core.port.Settings;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.util.List;
import java.util.random.RandomGenerator;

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

  private static final int STOLEN_MICROS = 10_000;

  Site(int hosts, int loops, int routers, int roundTripMicros) {
    this(hosts, loops, routers, ROUTER_LOOPS, roundTripMicros);
  }

  /** Gives a healthy cluster, whose links keep their order and whose work takes no time yet. */
  Cluster found(App app) {
    Layout layout = new Layout(hosts, loops, loops * hosts, SETTINGS).withRouters(routers);
    Cluster cluster = new Cluster(app, layout.with(LOG), 1, null);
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
    cluster.time().runFor(routers == 0 ? 0 : 300); // Hosts take up routers that are ready.
    return cluster;
  }

  List<Node> routersOf(Cluster cluster) {
    return cluster.nodes().subList(hosts, hosts + routers);
  }

  /** The nodes that take the clients. */
  List<Node> entrancesOf(Cluster cluster) {
    return routers == 0 ? cluster.nodes() : routersOf(cluster);
  }

  /**
   * Makes every machine a poor guest of a crowded provider. Its costs are within a third of {@code
   * mean}, and it stands still for a fifth of the time.
   */
  static void spoil(Cluster cluster, Costs mean) {
    RandomGenerator random = cluster.newRandom();
    for (Node node : cluster.nodes()) {
      node.setCosts(mean.times(random.nextDouble(0.67, 1.33)));
      stealFrom(cluster, node, random);
    }
  }

  private static void stealFrom(Cluster cluster, Node node, RandomGenerator random) {
    long runs = (long) (random.nextExponential() * 4 * STOLEN_MICROS);
    long stands = (long) (random.nextExponential() * STOLEN_MICROS);
    cluster.time().afterMicros(runs, node::pause);
    cluster
        .time()
        .afterMicros(
            runs + stands,
            () -> {
              node.resume();
              stealFrom(cluster, node, random);
            });
  }
}
