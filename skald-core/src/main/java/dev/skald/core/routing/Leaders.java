package dev.skald.core.routing;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** A node's beliefs about who leads each shard. They only guide frames. Any thread may use it. */
public final class Leaders {
  /** No leader is known. */
  public static final int NOBODY = -1;

  /** How often those who send to leaders look at their time-outs, and at these beliefs. */
  public static final int TICK_MILLIS = 20;

  private final Topology topology;
  private final AtomicIntegerArray guesses;
  private final AtomicIntegerArray certain;
  private final AtomicInteger changes = new AtomicInteger();

  public Leaders(Topology topology) {
    this.topology = topology;
    guesses =
        new AtomicIntegerArray(
            topology.shards().stream().mapToInt(shard -> shard.nodes().getFirst()).toArray());
    certain = new AtomicIntegerArray(guesses.length());
  }

  /** The node to try. */
  public int of(int shard) {
    return guesses.get(topology.ordinalOf(shard));
  }

  /** Grows whenever a belief changes, which is a sign of trouble in the cluster. */
  public int changes() {
    return changes.get();
  }

  /** What this node's own replica knows, which outranks what others say. */
  public void observe(int shard, int leader) {
    int ordinal = topology.ordinalOf(shard);
    certain.set(ordinal, leader == NOBODY ? 0 : 1);
    if (leader != NOBODY) {
      believe(ordinal, leader);
    }
  }

  /**
   * {@code node} is silent or does not lead. Try {@code leader} if it named one, or else the next
   * replica.
   */
  public void doubt(int shard, int node, int leader) {
    int ordinal = topology.ordinalOf(shard);
    if (certain.get(ordinal) == 0 && guesses.get(ordinal) == node) {
      List<Integer> members = topology.shards().get(ordinal).nodes();
      believe(
          ordinal,
          members.contains(leader)
              ? leader
              : members.get((members.indexOf(node) + 1) % members.size()));
    }
  }

  private void believe(int ordinal, int leader) {
    if (guesses.getAndSet(ordinal, leader) != leader) {
      changes.incrementAndGet();
    }
  }
}
