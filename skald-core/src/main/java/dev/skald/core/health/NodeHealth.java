package dev.skald.core.health;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Loop;
import dev.skald.core.replication.Lag;
import dev.skald.core.routing.Gateway;
import dev.skald.core.scheduler.HostLoad;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's answers to load balancers, orchestrators and operators. Any thread may ask. */
public final class NodeHealth {
  private static final Logger LOG = LoggerFactory.getLogger(NodeHealth.class);

  /** A loop that has not ticked for this long is stuck, in a way that the watchdog can't mend. */
  private static final long STUCK_MILLIS = 30_000;

  /**
   * How long a saved map waits for the directory's confirmation, which needs every shard to have a
   * leader. Meanwhile the peers of any replica that the map lacks call on this node, and so tell
   * it. They can't while it is cut off, so the wait begins when it first reaches a leader.
   */
  private static final long CONFIRMATION_MILLIS = 3000;

  private record Report(List<ReplicaHealth> replicas, long at) {}

  private final int node;
  private final ClusterMap clusterMap;
  private final BooleanSupplier mapConfirmed;
  private final HostLoad load;
  private final boolean hadMap;
  private final AtomicReferenceArray<Report> reports;

  // These belong to the first loop.
  private final Loop loop;
  private final Contact contact;
  private final Slowness slowness;
  private final Regrouping regrouping;
  private long trustsMapAt = Long.MAX_VALUE;

  private volatile boolean alive = true;
  private volatile boolean trustsMap;
  private volatile boolean inContact;
  private volatile boolean soundOrRegrouping;
  private volatile boolean slow;

  /** {@code hadMap} is false for an empty disk, which can't know what it ought to hold. */
  public NodeHealth(
      int node,
      ClusterMap clusterMap,
      List<? extends Loop> loops,
      HostLoad load,
      boolean hadMap,
      BooleanSupplier mapConfirmed) {
    this.node = node;
    this.clusterMap = clusterMap;
    this.load = load;
    this.mapConfirmed = mapConfirmed;
    loop = loops.getFirst();
    long now = loop.millis();
    this.hadMap = hadMap;
    contact = new Contact(loop);
    slowness = new Slowness(now);
    regrouping = new Regrouping(clusterMap.topology());
    reports = new AtomicReferenceArray<>(loops.size());
    for (int i = 0; i < loops.size(); i++) {
      reports.set(i, new Report(List.of(), now));
    }
  }

  /** Each loop calls it at each tick, with its replicas and its gateway. */
  public void report(int index, List<ReplicaHealth> replicas, long now, Gateway gateway) {
    reports.set(index, new Report(replicas, now));
    long oldest = now;
    for (int i = 0; i < reports.length(); i++) {
      oldest = Math.min(oldest, reports.get(i).at());
    }
    alive = now - oldest < STUCK_MILLIS;
    if (index == 0) {
      inContact =
          contact.check(count(ReplicaHealth::led) > 0, clusterMap.topology().shards(), gateway);
      if (hadMap && inContact) {
        trustsMapAt = Math.min(trustsMapAt, now + CONFIRMATION_MILLIS);
      }
      trustsMap = now >= trustsMapAt;
      judgePace(now);
      if (knowsItsShards()) {
        judgeReplicas(now);
      }
    }
  }

  private void judgeReplicas(long now) {
    List<ReplicaHealth> replicas = replicas();
    Topology topology = clusterMap.topology();
    soundOrRegrouping = regrouping.excuses(lacking(replicas, topology), replicas, topology, now);
  }

  private void judgePace(long now) {
    boolean full = load.now().full();
    int laggards = count(replica -> replica.lag() != null && counts(replica.lag(), full));
    boolean lagging = 2 * laggards > count(replica -> replica.lag() != null) && !leadsForOthers();
    boolean compared = 2 * count(ReplicaHealth::allInSync) > count(replica -> true);
    if (slowness.update(lagging, compared, now) != slow) {
      slow = !slow;
      if (slow) {
        LOG.warn("This node is much slower than its peers, and hands over the shards it leads.");
      } else {
        LOG.info("This node keeps up with its peers again, and may take its shards back.");
      }
    }
  }

  /**
   * It takes much lag to become slow, and only some to stay so. A node that its own work has filled
   * keeps that work beside busy peers, since all of it would be too much for them.
   */
  private boolean counts(Lag lag, boolean full) {
    return switch (lag) {
      case NONE -> false;
      case SOME -> slow;
      case MUCH -> true;
      case MUCH_BESIDE_BUSY -> slow || !full;
    };
  }

  /** It then lags because it has more to do. Were it to hand over, a partner would have double. */
  private boolean leadsForOthers() {
    return clusterMap.topology().shardsOn(node).stream()
        .filter(shard -> shard.nodes().getFirst() == node)
        .flatMap(shard -> shard.nodes().stream())
        .map(clusterMap::node)
        .anyMatch(member -> member != null && member.id() != node && member.relief().resting());
  }

  /** Whether all of its loops are running. Only if not could a restart help. */
  public boolean alive() {
    return alive;
  }

  /** Whether its replicas have caught up, it can serve, and no quicker node could do so instead. */
  public boolean ready() {
    return knowsItsShards()
        && !clusterMap.isRemoved(node)
        && (soundOrRegrouping || holdsItsShards())
        && inContact
        && !(slow && 2 * count(ReplicaHealth::allInSync) > count(replica -> true));
  }

  /** Whether it certainly holds all that it has ever acknowledged, so another disk may be lost. */
  public boolean whole() {
    // Until then, an empty or old disk could be missing anything. The map must be read after this.
    return mapConfirmed.getAsBoolean() && holdsItsShards();
  }

  /**
   * Whether it is whole and each replica keeps up with its leader, so that a peer may be stopped.
   */
  public boolean steady() {
    return whole() && inContact && all(replica -> replica.led() && replica.level());
  }

  /** Whether each of its shards could go on without it. */
  public boolean safeToStop() {
    return holdsItsShards() && all(ReplicaHealth::allInSync);
  }

  /** Whether it is much slower than its peers. */
  public boolean slow() {
    return slow;
  }

  /** Whether it has caught up, yet reaches no leader at all. */
  public boolean stranded() {
    return !inContact && all(ReplicaHealth::sound);
  }

  private boolean knowsItsShards() {
    return mapConfirmed.getAsBoolean() || trustsMap;
  }

  private boolean holdsItsShards() {
    return !clusterMap.isRemoved(node) && lacking(replicas(), clusterMap.topology()).isEmpty();
  }

  /** The ids of the shards whose replica here is unsound or missing. */
  private Set<Integer> lacking(List<ReplicaHealth> replicas, Topology topology) {
    Set<Integer> lacking = new HashSet<>();
    for (ReplicaHealth replica : replicas) {
      if (!replica.sound()) {
        lacking.add(replica.group().id());
      }
    }
    for (ShardSpec shard : topology.shards()) {
      if (shard.nodes().contains(node) && !isAmong(replicas, shard)) {
        lacking.add(shard.id());
      }
    }
    return lacking;
  }

  /** A count would not do: a replica just dropped could stand in for one not yet opened. */
  private static boolean isAmong(List<ReplicaHealth> replicas, ShardSpec shard) {
    return shard.epoch() != ShardSpec.GUESS && replicas.stream().anyMatch(r -> isOf(r, shard));
  }

  private List<ReplicaHealth> replicas() {
    List<ReplicaHealth> all = new ArrayList<>();
    for (int i = 0; i < reports.length(); i++) {
      all.addAll(reports.get(i).replicas());
    }
    return all;
  }

  private static boolean isOf(ReplicaHealth replica, ShardSpec shard) {
    return replica.group().id() == shard.id() && replica.group().generation() == shard.generation();
  }

  private boolean all(Predicate<ReplicaHealth> test) {
    return count(test.negate()) == 0;
  }

  private int count(Predicate<ReplicaHealth> test) {
    int count = 0;
    for (int i = 0; i < reports.length(); i++) {
      for (ReplicaHealth replica : reports.get(i).replicas()) {
        count += test.test(replica) ? 1 : 0;
      }
    }
    return count;
  }
}
