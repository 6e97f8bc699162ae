package dev.skald.core.relay;

import java.util.Map;
import java.util.TreeMap;

/** How a node works out its {@link Routes} from the routers that it watches. */
abstract sealed class Routing permits HostRouting, RouterRouting {
  final int self;
  final Beacon.Sender beacons;
  final Map<Integer, RouterWatch> watches = new TreeMap<>();

  Routing(int self, Beacon.Sender beacons) {
    this.self = self;
    this.beacons = beacons;
  }

  /** Judges the routers, and gives the routes as they now are. */
  abstract Routes review(Routers routers, long now);

  /** Whether this is a host that sends through that router. */
  abstract boolean hasChosen(int router);

  abstract void receive(int node, Beacon beacon, long now, long nanos);

  /** How long a question to a router takes, all waits included, or 0. */
  abstract long roundTripNanos();

  /** The round trip between routers, as far as it concerns this node's links, or 0. */
  abstract long delayNanos();

  /** Sends it on its way to every node, if there is a router to take it. */
  abstract void spread(Beacon.News news);

  /** The connection to {@code node} broke or was refused. */
  void connectionLost(int node) {
    RouterWatch watch = watches.get(node);
    if (watch != null) {
      watch.connectionLost();
    }
  }

  final void askRouters(long now, long nanos, long beatNanos) {
    for (RouterWatch watch : watches.values()) {
      if (watch.takeTurnToAsk(now, nanos)) {
        beacons.send(
            watch.node,
            new Beacon.Ask(now, hasChosen(watch.node), beatNanos, watch.roundTripNanos()));
      }
    }
  }
}
