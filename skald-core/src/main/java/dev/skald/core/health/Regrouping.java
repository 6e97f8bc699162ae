package dev.skald.core.health;

import dev.skald.core.cluster.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Excuses a ready node's replicas for the moment in which their shard moves or splits. That stops
 * every replica of the shard at once, so clients would be left with no node that is any better.
 */
final class Regrouping {
  /** Long enough for the new group to elect a leader. */
  private static final long LONGEST_MILLIS = 3000;

  private final Map<Integer, Long> excusedUntil = new HashMap<>();
  private Topology before;
  private boolean excusesAll;

  Regrouping(Topology topology) {
    before = topology;
  }

  /**
   * Call it at each tick, with the ids of the shards whose replica here is missing or unsound.
   * Returns whether each is excused. Once one is not, none is until all are sound.
   */
  boolean excuses(Set<Integer> lacking, List<ReplicaHealth> replicas, Topology topology, long now) {
    excusedUntil.keySet().retainAll(lacking);
    for (int shard : lacking) {
      if (isChanging(shard, replicas, topology)) {
        excusedUntil.putIfAbsent(shard, now + LONGEST_MILLIS);
      }
      excusesAll &= now < excusedUntil.getOrDefault(shard, now);
    }
    excusesAll |= lacking.isEmpty();
    before = topology;
    return excusesAll;
  }

  /** Either the node's map or the replica may be the first to hear of the change. */
  private boolean isChanging(int shard, List<ReplicaHealth> replicas, Topology topology) {
    int epoch = topology.shardOf(shard).epoch();
    return epoch != before.shardOf(shard).epoch()
        || replicas.stream()
            .filter(replica -> replica.group().id() == shard)
            .anyMatch(replica -> replica.ended() || replica.group().epoch() != epoch);
  }
}
