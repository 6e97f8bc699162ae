package dev.skald.core.directory;

import dev.skald.core.cluster.ShardSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which shards do much more work than their share of the hashes would give them. A shard's heat is
 * a power of two that changes only well past each step, so that noise moves no leader.
 */
final class Heat {
  /** Leaders report once a second, so a load is averaged over about this many seconds. */
  private static final int AVERAGED_REPORTS = 5;

  /** A shard with fewer turns a second than this burdens no host, however idle the others are. */
  private static final double LEAST_HOT_LOAD = 200;

  private static final int MOST_HEAT = 64;

  /** Heat doubles when the load reaches this multiple of it, and halves below the next. */
  private static final double RISE = 1.8;

  private static final double FALL = 0.65;

  /**
   * Leaders report at different moments, so any change of load makes some shards look hot at first.
   */
  private static final long LASTING_MILLIS = 10_000;

  private final Map<Integer, Long> risingSince = new HashMap<>();
  private final Map<Integer, Double> loads = new HashMap<>();
  private final Map<Integer, Integer> heats = new TreeMap<>();

  /** Takes a leader's count of its shard's turns in the last second. */
  void report(int shard, long turns) {
    loads.merge(shard, (double) turns, (old, last) -> old + (last - old) / AVERAGED_REPORTS);
  }

  /** The heat of each shard that has more than 1. */
  Map<Integer, Integer> of(List<ShardSpec> shards, long now) {
    double[] densities = shards.stream().mapToDouble(this::density).sorted().toArray();
    double usual = densities[(densities.length - 1) / 2];
    for (ShardSpec shard : shards) {
      double ratio = load(shard) / Math.max(usual * shard.share(), LEAST_HOT_LOAD / RISE);
      int heat = heats.getOrDefault(shard.id(), 1);
      if (ratio < RISE * heat) {
        risingSince.remove(shard.id());
      } else if (now - risingSince.computeIfAbsent(shard.id(), id -> now) >= LASTING_MILLIS) {
        while (heat < MOST_HEAT && ratio >= RISE * heat) {
          heat *= 2;
        }
      }
      while (heat > 1 && ratio < FALL * heat) {
        heat /= 2;
      }
      if (heat > 1) {
        heats.put(shard.id(), heat);
      } else {
        heats.remove(shard.id());
      }
    }
    return new TreeMap<>(heats);
  }

  private double load(ShardSpec shard) {
    return loads.getOrDefault(shard.id(), 0.0);
  }

  private double density(ShardSpec shard) {
    return load(shard) / shard.share();
  }
}
