package dev.skald.core.directory;

import static java.util.stream.Collectors.toSet;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * How a cluster's work was spread over the hashes when it was weighed. It never changes. The one
 * that the planner goes by is stored, or each new leader of the directory would undo its moves.
 */
final class Weights implements Row {
  static final Key KEY = Key.of(Table.DIRECTORY.key().u8(MetadataStore.WEIGHTS));

  /** Until a measurement says otherwise, work follows the hashes. */
  static final Weights EVEN = new Weights(new int[] {0}, new double[] {1}, Set.of());

  private final int[] starts;
  private final double[] densities;

  /** By id. It is not stored, since a new leader of the directory weighs again before it splits. */
  private final Set<Integer> strained;

  private Weights(int[] starts, double[] densities, Set<Integer> strained) {
    this.starts = starts;
    this.densities = densities;
    this.strained = strained;
  }

  static Weights measure(
      Topology topology, ToDoubleFunction<ShardSpec> load, Predicate<ShardSpec> strained) {
    double total = topology.shards().stream().mapToDouble(load).sum();
    return new Weights(
        topology.shards().stream().mapToInt(ShardSpec::id).toArray(),
        topology.shards().stream()
            .mapToDouble(shard -> load.applyAsDouble(shard) / total / shard.share())
            .toArray(),
        topology.shards().stream().filter(strained).map(ShardSpec::id).collect(toSet()));
  }

  static Weights storedIn(Rows rows) {
    return Objects.requireNonNullElse(rows.get(KEY, Weights::read), EVEN);
  }

  static Weights read(Input in) {
    return new Weights(
        in.list(Input::i32).stream().mapToInt(start -> start).toArray(),
        in.list(Input::i64).stream().mapToDouble(Double::longBitsToDouble).toArray(),
        Set.of());
  }

  @Override
  public void writeTo(Output out) {
    out.varint(starts.length);
    Arrays.stream(starts).forEach(out::i32);
    out.varint(densities.length);
    Arrays.stream(densities).mapToLong(Double::doubleToLongBits).forEach(out::i64);
  }

  /** Whether the shard could not keep up while it was weighed. */
  boolean strained(ShardSpec shard) {
    return strained.contains(shard.id());
  }

  /** The shard's fraction of all work. Each half of a later split is taken to have half. */
  double of(ShardSpec shard) {
    int found = Arrays.binarySearch(starts, shard.id());
    return densities[found >= 0 ? found : -found - 2] * shard.share();
  }
}
