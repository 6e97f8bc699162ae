package dev.skald.core.relay;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.relay.RouterWatch.Standing;
import dev.skald.core.routing.Leaders;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A router's routes. It watches every other router, and each tells it which hosts have chosen that
 * one. A host's frames go to the router that it has chosen. If that one fails, or none is known,
 * they go to the host's spare, whose link is open too.
 */
final class RouterRouting extends Routing {
  /** Routers that are started together wait this long for each other, or one would get all. */
  private static final int JOINING_TICKS = 10_000 / Leaders.TICK_MILLIS;

  private final ClusterMap clusterMap;

  /** The hosts that have chosen this router, and when each last said so. */
  private final Map<Integer, Long> hosts = new TreeMap<>();

  /** See {@link RouterTier#beatOf}. */
  private final Map<Integer, Long> beats;

  private final Shedding shedding;
  private long delayNanos;
  private @Nullable Routes routes;
  private int knownNodes;
  private boolean changed;
  private boolean linked;
  private RouterStanding offer = RouterStanding.CLOSED;

  /** The last tick at which it was open, or had a host. */
  private long usedAt = -RouterWatch.SILENT_TICKS;

  RouterRouting(int self, ClusterMap clusterMap, Beacon.Sender beacons, Map<Integer, Long> beats) {
    super(self, beacons);
    this.beats = beats;
    shedding = new Shedding(self);
    this.clusterMap = clusterMap;
  }

  /** A router is not ready until its links to the other routers are open. */
  void makeOffer(RouterStanding most, Routers routers, long now) {
    linked |=
        routers.contains(self)
            && watches.values().stream().noneMatch(RouterWatch::unknown)
            && (now >= JOINING_TICKS || clusterMap.nodes().stream().noneMatch(this::isJoining));
    RouterStanding before = offer;
    offer =
        !routers.contains(self)
            ? RouterStanding.CLOSED
            : most == RouterStanding.READY && !linked ? RouterStanding.STARTING : most;
    changed |= offer != before;
    usedAt = offer != RouterStanding.CLOSED || !hosts.isEmpty() ? now : usedAt;
  }

  private boolean isJoining(NodeSpec node) {
    return node.router() && node.state() == NodeSpec.State.JOINING;
  }

  /** Compares this router with the others, and gives the outcome. */
  Shedding compare(long nanos) {
    // Its own questions miss its stalls, since it asks only while it runs.
    delayNanos = median(RouterWatch::reverseTripNanos);
    shedding.tick(delayNanos, median(RouterWatch::delayNanos), nanos);
    return shedding;
  }

  boolean linked() {
    return linked;
  }

  /** Whether its neighbours have had time to learn that it is closed, and to turn elsewhere. */
  boolean unused(long now) {
    return now - usedAt >= RouterWatch.SILENT_TICKS;
  }

  @Override
  Routes review(Routers routers, long now) {
    if (routes == null || !routes.routers().equals(routers)) {
      changed = true;
      watches.keySet().retainAll(routers.ids());
      routers.ids().stream()
          .filter(router -> router != self)
          .forEach(router -> watches.computeIfAbsent(router, any -> new RouterWatch(router, now)));
    }
    for (RouterWatch watch : watches.values()) {
      changed |= watch.review(now);
    }
    changed |= hosts.values().removeIf(at -> now - at > RouterWatch.SILENT_TICKS);
    if (routes == null || changed || knownNodes != clusterMap.nodeCount()) {
      changed = false;
      knownNodes = clusterMap.nodeCount();
      int[] table = table(routers);
      routes = new Routes(routers, node -> node < table.length ? table[node] : node);
    }
    return routes;
  }

  private int[] table(Routers routers) {
    List<NodeSpec> nodes = clusterMap.nodes();
    int[] table = new int[nodes.isEmpty() ? 0 : nodes.getLast().id() + 1];
    for (int node = 0; node < table.length; node++) {
      table[node] = routers.contains(node) ? wayToRouter(node, routers) : spareOf(node, routers);
    }
    for (RouterWatch watch : watches.values()) {
      for (int host : watch.hosts()) {
        if (host < table.length
            && (watch.standing().atLeast(Standing.RECOVERING)
                || watch.standing().atLeast(standingOf(table[host])))) {
          table[host] = watch.standing() == Standing.GONE ? table[host] : watch.node;
        }
      }
    }
    for (int node = 0; node < table.length; node++) {
      table[node] = table[node] == self || hosts.containsKey(node) ? node : table[node];
    }
    return table;
  }

  /** The link to a router may be cut, while a third still reaches both. */
  private int wayToRouter(int router, Routers routers) {
    for (int place = 0;
        place < routers.size() && !standingOf(router).atLeast(Standing.STARTING);
        place++) {
      int third = routers.choiceOf(self, place);
      if (third != self && standingOf(third) == Standing.STEADY) {
        return third;
      }
    }
    return router;
  }

  /**
   * The better of the first two of the host's choices that are not gone. A router that looked
   * further would choose itself, and dial every host, whenever it heard the others late.
   */
  private int spareOf(int host, Routers routers) {
    int best = self;
    for (int place = 0, seen = 0; place < routers.size() && seen < 2; place++) {
      int router = routers.choiceOf(host, place);
      if (standingOf(router) != Standing.GONE
          && (seen++ == 0 || !standingOf(best).atLeast(standingOf(router)))) {
        best = router;
      }
    }
    return best;
  }

  private Standing standingOf(int router) {
    RouterWatch watch = watches.get(router);
    if (watch != null) {
      return watch.standing();
    }
    return switch (offer) {
      case READY, SLOW -> Standing.STEADY;
      case STARTING -> Standing.STARTING;
      case CLOSED -> Standing.GONE;
    };
  }

  /** Over the routers that serve, so that one slow router changes nothing for the others. */
  private long median(ToLongFunction<RouterWatch> measure) {
    long[] all =
        watches.values().stream()
            .filter(watch -> watch.standing().atLeast(Standing.LATE))
            .mapToLong(measure)
            .sorted()
            .toArray();
    return all.length == 0 ? 0 : all[(all.length - 1) / 2];
  }

  @Override
  long roundTripNanos() {
    return median(RouterWatch::roundTripNanos);
  }

  @Override
  long delayNanos() {
    return delayNanos;
  }

  @Override
  boolean hasChosen(int router) {
    return false;
  }

  @Override
  void receive(int node, Beacon beacon, long now, long nanos) {
    switch (beacon) {
      case Beacon.Ask ask -> {
        changed |= ask.chosen() ? hosts.put(node, now) == null : hosts.remove(node) != null;
        RouterWatch watch = watches.get(node);
        if (watch != null) {
          watch.asked(ask);
        }
        beats.put(node, ask.beatNanos());
        boolean router = clusterMap.isRouter(node);
        RouterStanding made =
            offer == RouterStanding.READY && !router && shedding.sheds(node)
                ? RouterStanding.SLOW
                : offer;
        List<Integer> told = router ? List.copyOf(hosts.keySet()) : List.of();
        beacons.send(node, new Beacon.Answer(ask.tick(), made, delayNanos, told));
      }
      case Beacon.Answer answer -> {
        RouterWatch watch = watches.get(node);
        changed |= watch != null && watch.answered(answer, now, nanos);
      }
      case Beacon.News news when clusterMap.isRouter(node) -> tellHosts(news);
      case Beacon.News news -> spread(news);
    }
  }

  /** Only a host's router sees its connection break, so that one tells the whole cluster. */
  @Override
  void connectionLost(int node) {
    super.connectionLost(node);
    if (hosts.remove(node) != null) {
      changed = true;
      spread(new Beacon.Lost(node));
    }
  }

  @Override
  void spread(Beacon.News news) {
    watches.keySet().forEach(router -> beacons.send(router, news));
    tellHosts(news);
  }

  private void tellHosts(Beacon.News news) {
    hosts.keySet().forEach(host -> beacons.send(host, news));
  }
}
