package dev.skald.node.backup;

import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.backup.ShardCut;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Where a restore takes a backup's shards, and which objects of the archive it needs for that. Its
 * size does not grow with the archive's length, since a node finds the steps again as it downloads.
 *
 * @param cut the second that is restored
 * @param shards in hash order, with no steps. Those that are not to be replayed have no mark.
 * @param sources the bits of the sources that shipped the others' segments
 * @param lastObject none that is needed has a later name
 */
public record Replay(long cut, List<ReplayPlan> shards, byte[] sources, String lastObject) {
  /** For the shards at these places. {@code sources} has each shard's. */
  static Replay of(
      long cut, List<ReplayPlan> all, List<BitSet> sources, String lastObject, IntPredicate own) {
    BitSet needed = new BitSet();
    ReplayPlan[] shards = new ReplayPlan[all.size()];
    for (int i = 0; i < shards.length; i++) {
      shards[i] = own.test(i) ? all.get(i) : all.get(i).withoutMark();
      if (own.test(i)) {
        needed.or(sources.get(i));
      }
    }
    return new Replay(cut, List.of(shards), needed.toByteArray(), lastObject);
  }

  public List<ShardCut> cuts() {
    return shards.stream().map(ReplayPlan::cut).toList();
  }
}
