package dev.skald.node.monitor;

import dev.skald.core.shard.ShardStatus;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleBinaryOperator;

/**
 * What a node of a large cluster sends with its heartbeats, for the {@link Summary}.
 *
 * @param led the shards that it leads
 * @param rates for each second since its last vitals
 */
record Vitals(
    boolean healthy,
    boolean steady,
    long retentionMillis,
    List<Integer> led,
    Traffic rates,
    Activity activity) {

  /**
   * Counts of work, or their rates.
   *
   * @param within the requests that took at most each of {@link Metrics#BOUNDS_MILLIS}
   */
  record Traffic(
      double turns,
      double completed,
      double compensated,
      double requests,
      double[] within,
      Tallies tallies) {
    Traffic {
      tallies = Objects.requireNonNullElse(tallies, Tallies.NONE); // Release 0.5.0 sends none.
    }

    static final Traffic NONE =
        new Traffic(0, 0, 0, 0, new double[Metrics.BOUNDS_MILLIS.length], Tallies.NONE);

    static Traffic soFar(List<ShardStatus> shards, RequestMeters.Latency latency, Tallies tallies) {
      return new Traffic(
          total(shards, "turns"),
          total(shards, "sagasCompleted"),
          total(shards, "sagasCompensated"),
          (double) latency.count(),
          Arrays.stream(latency.counts()).asDoubleStream().toArray(),
          tallies);
    }

    private static double total(List<ShardStatus> shards, String counter) {
      return shards.stream().mapToDouble(s -> s.counters().getOrDefault(counter, 0L)).sum();
    }

    Traffic combine(Traffic other, DoubleBinaryOperator how) {
      double[] combined = new double[Math.min(within.length, other.within.length)];
      Arrays.setAll(combined, i -> how.applyAsDouble(within[i], other.within[i]));
      return new Traffic(
          how.applyAsDouble(turns, other.turns),
          how.applyAsDouble(completed, other.completed),
          how.applyAsDouble(compensated, other.compensated),
          how.applyAsDouble(requests, other.requests),
          combined,
          tallies.combine(other.tallies, how));
    }
  }
}
