package dev.skald.core.routing;

import java.util.List;

/**
 * A range of hashes, and where its replicas are.
 *
 * @param id the first hash of the range. The lower half of a split would keep it.
 * @param end the first hash after the range
 * @param nodes the replicas' nodes, the preferred leader first
 * @param slot picks the loop, modulo a node's number of loops
 */
public record ShardSpec(int id, int end, List<Integer> nodes, int slot) {
  public ShardSpec {
    nodes = List.copyOf(nodes);
  }

  /** The fraction of all hashes that it holds. */
  public double share() {
    return (double) (end - id) / Topology.HASHES;
  }
}
