package dev.skald.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A cluster's shards. Nodes are numbered from 0. */
public final class Topology {
  /** Hashes run from 0 up to this. */
  public static final int HASHES = 1 << 30;

  private final int nodes;
  private final List<ShardSpec> shards;
  private final int[] starts;

  private Topology(int nodes, List<ShardSpec> shards) {
    this.nodes = nodes;
    this.shards = List.copyOf(shards);
    this.starts = shards.stream().mapToInt(ShardSpec::id).toArray();
  }

  /**
   * Equal shards, led by the nodes in turn. Each of a node's shards has other peers, where there
   * are enough, so that its load spreads when it dies.
   */
  public static Topology even(int nodes, int shardCount) {
    if (nodes < 1 || nodes == 2 || shardCount < 1) {
      throw new IllegalArgumentException(
          "A cluster has one node, or at least three, and at least one shard");
    }
    List<ShardSpec> shards = new ArrayList<>();
    for (int i = 0; i < shardCount; i++) {
      int slot = i / nodes;
      List<Integer> members = new ArrayList<>(List.of(i % nodes));
      for (int copy = 0; copy < 2 && nodes > 1; copy++) {
        int stride = 1 + (slot + copy) % (nodes - 1);
        members.add((i + stride) % nodes);
      }
      shards.add(
          new ShardSpec(boundary(i, shardCount), boundary(i + 1, shardCount), members, slot));
    }
    return new Topology(nodes, shards);
  }

  private static int boundary(int shard, int shardCount) {
    return (int) ((long) HASHES * shard / shardCount);
  }

  public int nodes() {
    return nodes;
  }

  /** In hash order. */
  public List<ShardSpec> shards() {
    return shards;
  }

  public List<ShardSpec> shardsOn(int node) {
    return shards.stream().filter(shard -> shard.nodes().contains(node)).toList();
  }

  /** The shard that holds {@code hash}, which may be a shard's id. */
  public ShardSpec shardOf(int hash) {
    return shards.get(ordinalOf(hash));
  }

  /** The place in {@link #shards} of the shard that holds {@code hash}. */
  public int ordinalOf(int hash) {
    int found = Arrays.binarySearch(starts, hash & (HASHES - 1));
    return found >= 0 ? found : -found - 2;
  }
}
