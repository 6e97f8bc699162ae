package dev.skald.core.relay;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Beat;
import dev.skald.core.routing.Leaders;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;

/**
 * A node's place in the tier of routers, if its cluster has any. A frame goes from its host to that
 * host's router, to its destination's router, and to its destination. To all else the tier is only
 * a network, which may lose frames and never repeats one.
 *
 * <p>Use it on the first loop, except where a method says otherwise.
 */
public final class RouterTier {
  /** The nodes that share a shard with this one. */
  private record Partners(Topology topology, BitSet nodes) {}

  private final int self;
  private final ClusterMap clusterMap;
  private final BooleanSupplier knowsNodes;
  private final Leaders leaders;
  private final IntConsumer onHostLost;
  private Beacon.Sender beacons = (node, beacon) -> {};
  private Routing routing;
  private long ticks;

  private final AtomicLong changes = new AtomicLong();
  private final Map<Integer, Long> beats = new ConcurrentHashMap<>();

  /** The hosts that reach no router, and the tick at which each last said so. */
  private final Map<Integer, Long> unrouted = new ConcurrentHashMap<>();

  private final Beat beat = new Beat();
  private volatile Routes routes;
  private volatile Partners partners;
  private volatile long roundTripNanos;
  private volatile long delayNanos;
  private volatile double shedShare;
  private volatile boolean shedsClients;
  private volatile boolean forwarding;
  private volatile boolean linked;
  private volatile boolean unused = true;

  /**
   * Makes the first routes.
   *
   * @param knowsNodes whether the map is more than the configuration, which may lack nodes
   * @param onHostLost takes each host whose connection to its router has broken
   */
  public RouterTier(
      int self,
      ClusterMap clusterMap,
      Leaders leaders,
      BooleanSupplier knowsNodes,
      IntConsumer onHostLost) {
    this.leaders = leaders;
    this.self = self;
    this.clusterMap = clusterMap;
    this.knowsNodes = knowsNodes;
    this.onHostLost = onHostLost;
    partners = partnersIn(clusterMap.topology());
    routing = new HostRouting(self, clusterMap, this::send);
    routes = review();
  }

  void sendBeaconsBy(Beacon.Sender sender) {
    beacons = sender;
  }

  private void send(int node, Beacon beacon) {
    beacons.send(node, beacon);
  }

  /** Any thread may ask. */
  Routes routes() {
    return routes;
  }

  /**
   * Whether frames for {@code node} go through routers. Replicas have links of their own, which
   * {@link LinkCheck} must be able to test. Any thread may ask.
   */
  boolean carries(int node) {
    return routes.inUse()
        && !partners.nodes().get(node)
        && (unrouted.isEmpty() || !unrouted.containsKey(node));
  }

  /** Whether this node is a router. Any thread may ask. */
  boolean forwarding() {
    return forwarding;
  }

  /** False for a router that has yet to open its links to the others. Any thread may ask. */
  public boolean linked() {
    return !forwarding || linked;
  }

  /** Whether no other node sends through this one any more. Any thread may ask. */
  public boolean unused() {
    return unused;
  }

  /** The router that {@code host} is thought to use, or -1 if there is none. Any thread may ask. */
  public int routerOf(int host) {
    Routes now = routes;
    if (now.routers().size() == 0) {
      return -1;
    }
    int next = now.nextHop(host);
    return !forwarding ? now.routers().choiceOf(host, 0) : next == host ? self : next;
  }

  /** The share of its hosts that this router sheds for being slow. Any thread may ask. */
  public double shedShare() {
    return shedShare;
  }

  /** Whether clients would do better at another router. Any thread may ask. */
  public boolean shedsClients() {
    return shedsClients;
  }

  /** This host's. Any thread may ask. */
  Beat beat() {
    return beat;
  }

  /** How far apart a neighbour of this router wants its bundles, or 0. Any thread may ask. */
  long beatOf(int node) {
    return beats.getOrDefault(node, 0L);
  }

  /** See {@link Routing#delayNanos}. Any thread may ask. */
  long delayNanos() {
    return delayNanos;
  }

  /** The router through which this host sends just now, or -1. Any thread may ask. */
  public int chosen() {
    Routes now = routes;
    return forwarding || !now.inUse() ? -1 : now.nextHop(self);
  }

  /** How often this host has turned from one router to another, or to none. Any thread may ask. */
  public long changes() {
    return changes.get();
  }

  /** From a host to its router and back, or between routers, or 0. Any thread may ask. */
  public long roundTripNanos() {
    return roundTripNanos;
  }

  /** As {@link Routers#laneBetween}, or -1 unless one end is a router. Any thread may ask. */
  public int laneTo(int node) {
    return forwarding || clusterMap.isRouter(node) ? routes.routers().laneBetween(self, node) : -1;
  }

  /** See {@link FramePaths#tick}. */
  void tick(boolean willing, boolean cold, long nanos) {
    ticks++;
    unrouted.values().removeIf(at -> ticks - at > 3L * HostRouting.NOTICE_TICKS);
    reroute();
    if (routing instanceof RouterRouting router) {
      boolean open = willing && knowsNodes.getAsBoolean();
      router.makeOffer(
          !open ? RouterStanding.CLOSED : cold ? RouterStanding.STARTING : RouterStanding.READY,
          routes.routers(),
          ticks);
      linked = router.linked();
      unused = router.unused(ticks);
      Shedding shedding = router.compare(nanos);
      shedShare = shedding.share();
      shedsClients = shedding.shedsClients();
    }
    routing.askRouters(ticks, nanos, beat.wantedNanos(nanos));
    delayNanos = routing.delayNanos();
    roundTripNanos = routing.roundTripNanos();
  }

  private void reroute() {
    int before = chosen();
    routes = review();
    if (before >= 0 && chosen() != before) {
      changes.incrementAndGet();
    }
  }

  private Routes review() {
    if (!forwarding && clusterMap.isRouter(self)) {
      routing = new RouterRouting(self, clusterMap, this::send, beats);
      forwarding = true;
    }
    Routers routers = new Routers(clusterMap.routers());
    if (routers.size() > 0 && !partners.topology().equals(clusterMap.topology())) {
      partners = partnersIn(clusterMap.topology());
    }
    return routing.review(routers, ticks);
  }

  private Partners partnersIn(Topology topology) {
    BitSet nodes = new BitSet();
    topology.shardsOn(self).forEach(shard -> shard.nodes().forEach(nodes::set));
    return new Partners(topology, nodes);
  }

  void receive(int node, Beacon beacon, long nanos) {
    routing.receive(node, beacon, ticks, nanos);
    if (beacon instanceof Beacon.Lost lost && lost.host() != self) {
      onHostLost.accept(lost.host());
    } else if (beacon instanceof Beacon.Ask && !forwarding && !clusterMap.isRouter(node)) {
      unrouted.put(node, ticks);
    } else if (beacon instanceof Beacon.Leads leads) {
      leaders.announced(leads.shard(), leads.host());
    }
  }

  /**
   * Tells every node that this one now leads the shard. Each would otherwise find that out for
   * itself, by a redirect or by a silence.
   */
  public void announce(int shard) {
    routing.spread(new Beacon.Leads(self, shard));
  }

  /** The connection to {@code node} broke or was refused. */
  public void connectionLost(int node) {
    routing.connectionLost(node);
    reroute();
  }
}
