package dev.skald.core.reconfiguration;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.context.Context;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Placement;

/**
 * The splits and moves that a shard's log has lost with a node, and that the map still has. Maps
 * never go back, so the leader makes those changes again. Any other leader whose map is ahead of
 * its log has been deposed, and commits nothing.
 */
public final class LostChanges {
  private final Context context;

  public LostChanges(Context context) {
    this.context = context;
  }

  /**
   * The map's account of a shard, with the range that the shard began with. That is still its range
   * if it has no {@link Placement} of its own, whatever the map says.
   */
  public static ShardSpec asBegun(ShardSpec shard, CommittedState state, ClusterMap map) {
    if (map.history().depth() == 0) {
      return shard;
    }
    Placement row = Placement.in(state);
    ShardSpec range = row == null ? map.founding().shardOf(shard.id()) : row.spec();
    while (range.id() != shard.id() && range.holds(shard.id())) {
      range = range.lowerHalf().holds(shard.id()) ? range.lowerHalf() : range.upperHalf();
    }
    return range.id() == shard.id() && range.end() > shard.end()
        ? shard.endingAt(range.end())
        : shard;
  }

  private ShardSpec recorded() {
    return Placement.get(context.rows, context.shard);
  }

  private ShardSpec inMap(int hash) {
    return context.env.topology().shardOf(hash);
  }

  public boolean includeSplit() {
    return context.lastLed.era() > 0 && inMap(context.shard.id()).end() < context.shard.end();
  }

  /** The lower half of the lost split, on the nodes that the shard now has. */
  ShardSpec lowerHalf() {
    ShardSpec half = recorded().lowerHalf();
    ShardSpec known = inMap(half.id());
    return placed(half, known, Math.max(half.epoch(), known.epoch()));
  }

  /** If nothing is known of the upper half, any account that turns up must outrank this one. */
  ShardSpec upperHalf() {
    ShardSpec half = recorded().upperHalf();
    ShardSpec known = inMap(half.id());
    return known.id() == half.id() && known.epoch() != ShardSpec.GUESS
        ? placed(half, known, known.epoch())
        : placed(half, lowerHalf(), 1);
  }

  private static ShardSpec placed(ShardSpec range, ShardSpec group, int epoch) {
    return new ShardSpec(
        range.id(),
        range.end(),
        group.nodes(),
        range.slot(),
        epoch,
        group.generation(),
        range.cut());
  }

  /** Records any lost move into {@code group}, since orders name the map's epoch. */
  void recordMove(ShardSpec group) {
    if (context.lastLed.era() > 0 && !includeSplit()) {
      ShardSpec known = inMap(group.id());
      if (known.generation() == group.generation() && known.epoch() > recorded().epoch()) {
        Placement.put(context.rows, known);
        context.batch.await();
      }
    }
  }
}
