package dev.skald.core.relay;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.Liveness;
import dev.skald.core.routing.Liveness.Peer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps a node's {@link Liveness}, much as SWIM does. A peer that owes an answer and is silent is
 * pinged, and then pinged through other nodes. If it answers through one of them, that one becomes
 * the relay for its frames until the direct link works again. If it does not answer at all, it is
 * down.
 *
 * <p>The nodes that are tried as relays are those that share a shard with the peer. A leader keeps
 * a shard only while it hears one of those, so whoever can reach a shard's follower can reach its
 * leader. A dozen other nodes are tried too, two at a time, in case all of those are cut off.
 */
public final class FailureDetector {
  private static final long PING_MILLIS = 160;
  private static final long INDIRECT_MILLIS = 2 * PING_MILLIS;
  private static final long DOWN_MILLIS = 4 * PING_MILLIS;

  /**
   * A peer that has only paused answers every ping at once, so a relay's answer waits this long.
   */
  private static final long ADOPT_MILLIS = 2 * Leaders.TICK_MILLIS;

  private static final long FORGET_MILLIS = 3000;
  private static final int MOST_RELAYS_TRIED = 8;
  private static final int STRANGERS_TRIED = 2;

  /** The same few are then tried again. Each may cost a connection, at every node that probes. */
  private static final int STRANGER_TRIES = 6;

  /** Sends a ping to {@code node}, by way of {@code relay} or {@link Liveness#DIRECT}. */
  interface Pinger {
    void ping(int node, int relay);
  }

  /** Its times are counted in ticks, so that a node that was paused itself blames nobody. */
  private static final class Watch {
    final Peer peer;
    long silentMillis;
    long unawaitedMillis;
    long unusedMillis;
    long sincePingMillis;
    long relayKnownMillis;
    int silentChecks;

    Watch(Peer peer) {
      this.peer = peer;
    }
  }

  private final int self;
  private final ClusterMap clusterMap;
  private final Leaders leaders;
  private final Liveness liveness;
  private final ZoneProbe zoneProbe;
  private final List<Watch> watches = new ArrayList<>();

  /** For a silent peer, the first relay that has brought an answer from it. */
  private final Map<Integer, Integer> relaysFound = new ConcurrentHashMap<>();

  /** It is tried for other peers too, since it may be this node's only way out. */
  private volatile int lastGoodRelay = Liveness.DIRECT;

  public FailureDetector(int self, ClusterMap clusterMap, Leaders leaders) {
    this.self = self;
    this.clusterMap = clusterMap;
    this.leaders = leaders;
    liveness = leaders.liveness();
    zoneProbe = new ZoneProbe(clusterMap, liveness);
  }

  List<ShardSpec> ownShards() {
    return clusterMap.topology().shardsOn(self);
  }

  Liveness liveness() {
    return liveness;
  }

  /**
   * A connection to {@code node} broke or was refused. Returns whether frames were going that way.
   * Any thread may call it.
   */
  public boolean connectionLost(int node) {
    Peer peer = liveness.watch(node);
    if (peer.relay() != Liveness.DIRECT) {
      return false;
    }
    peer.answered = false;
    markDown(peer);
    return true;
  }

  /** {@code node} has answered a ping that went by way of {@code relay}. Any thread may call it. */
  void ponged(int node, int relay) {
    Peer peer = liveness.watch(node);
    if (relay == Liveness.DIRECT || relay == peer.relay()) {
      peer.setRelay(relay);
      liveness.answered(node);
    } else {
      relaysFound.putIfAbsent(node, relay);
    }
  }

  /**
   * A question has come through {@code relay}, so its answer should too. Any thread may call it.
   */
  void askedThrough(int node, int relay) {
    liveness.watch(node).setRelay(relay);
    lastGoodRelay = relay;
  }

  /** Call it on one loop, at every tick. */
  void tick(Pinger pinger) {
    zoneProbe.tick();
    for (Peer peer; (peer = liveness.nextAdded()) != null; ) {
      if (peer.node != self) {
        watches.add(new Watch(peer));
      }
    }
    watches.removeIf(watch -> !tick(watch, pinger));
  }

  /** Returns false once the peer is forgotten. */
  private boolean tick(Watch watch, Pinger pinger) {
    Peer peer = watch.peer;
    count(watch);
    if (watch.unusedMillis > FORGET_MILLIS) {
      relaysFound.remove(peer.node);
      liveness.forget(peer);
      return false;
    }
    Integer found = relaysFound.get(peer.node);
    if (found != null && watch.silentMillis < INDIRECT_MILLIS) {
      relaysFound.remove(peer.node);
    } else if (found != null) {
      adoptSoon(watch, found);
    } else {
      probe(watch, pinger);
    }
    return true;
  }

  private static void count(Watch watch) {
    Peer peer = watch.peer;
    watch.sincePingMillis += Leaders.TICK_MILLIS;
    watch.unawaitedMillis += Leaders.TICK_MILLIS;
    watch.unusedMillis += Leaders.TICK_MILLIS;
    if (peer.awaited) {
      peer.awaited = false;
      watch.unawaitedMillis = watch.unusedMillis = 0;
    }
    if (peer.relayUsed) {
      peer.relayUsed = false;
      watch.unusedMillis = 0;
    }
    if (peer.answered) {
      peer.answered = false;
      watch.silentMillis = watch.relayKnownMillis = watch.silentChecks = 0;
    } else if (peer.down()) {
      watch.silentMillis = Math.max(watch.silentMillis, DOWN_MILLIS) + Leaders.TICK_MILLIS;
    } else if (watch.unawaitedMillis == 0) {
      watch.silentMillis += Leaders.TICK_MILLIS;
    } else if (watch.silentMillis >= PING_MILLIS) {
      watch.silentMillis += Leaders.TICK_MILLIS; // A probe that has begun is seen through.
    } else if (watch.unawaitedMillis > PING_MILLIS) {
      watch.silentMillis = 0;
    }
  }

  private void probe(Watch watch, Pinger pinger) {
    Peer peer = watch.peer;
    if (watch.silentMillis >= DOWN_MILLIS && !peer.down()) {
      peer.setRelay(Liveness.DIRECT);
      markDown(peer);
      zoneProbe.fellSilent(peer.node);
    }
    boolean silent = watch.silentMillis >= PING_MILLIS;
    boolean relayed = peer.relay() != Liveness.DIRECT;
    if (watch.sincePingMillis < PING_MILLIS || !(silent || relayed)) {
      return;
    }
    watch.sincePingMillis = 0;
    pinger.ping(peer.node, Liveness.DIRECT);
    if (silent && relayed) {
      pinger.ping(peer.node, peer.relay());
    }
    // Every node may be probing the same dead peer, so its few relays are asked less often.
    if (watch.silentMillis >= INDIRECT_MILLIS && watch.silentChecks++ % 4 == 0) {
      relaysFor(peer.node, watch.silentChecks / 4).forEach(relay -> pinger.ping(peer.node, relay));
    }
  }

  private void adoptSoon(Watch watch, int relay) {
    watch.relayKnownMillis += Leaders.TICK_MILLIS;
    if (watch.relayKnownMillis >= ADOPT_MILLIS) {
      relaysFound.remove(watch.peer.node);
      lastGoodRelay = relay;
      watch.peer.setRelay(relay);
      watch.peer.noteLoss();
      liveness.answered(watch.peer.node);
    }
  }

  private void markDown(Peer peer) {
    if (peer.markDown()) {
      leaders.suspect(peer.node);
    }
  }

  /** Those that share a shard with the peer, and one with this node, in case it is the cut one. */
  private Set<Integer> relaysFor(int node, int tryNumber) {
    Set<Integer> relays = new LinkedHashSet<>();
    takeInTurn(replicaPeersOf(node, self), MOST_RELAYS_TRIED, tryNumber, relays);
    takeInTurn(replicaPeersOf(self, node), 1, tryNumber + node, relays);
    if (lastGoodRelay != Liveness.DIRECT && lastGoodRelay != node) {
      relays.add(lastGoodRelay);
    }
    addStrangers(node, tryNumber, relays);
    return relays;
  }

  /** A node asks the same ones about each of its peers, so that it needs few more connections. */
  private void addStrangers(int node, int tryNumber, Set<Integer> relays) {
    List<Integer> strangers =
        clusterMap.nodes().stream()
            .map(NodeSpec::id)
            .filter(other -> other != self && other != node && !relays.contains(other))
            .filter(other -> !clusterMap.isRemoved(other) && !liveness.isDown(other))
            .toList();
    takeInTurn(strangers, STRANGERS_TRIED, tryNumber % STRANGER_TRIES + self, relays);
  }

  private static void takeInTurn(List<Integer> from, int count, int tryNumber, Set<Integer> into) {
    for (int i = 0; i < Math.min(count, from.size()); i++) {
      into.add(from.get(Math.floorMod(tryNumber * count + i, from.size())));
    }
  }

  private List<Integer> replicaPeersOf(int node, int except) {
    return clusterMap.topology().shardsOn(node).stream()
        .flatMap(shard -> shard.nodes().stream())
        .filter(other -> other != node && other != except && !liveness.isDown(other))
        .distinct()
        .toList();
  }
}
