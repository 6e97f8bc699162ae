package dev.skald.core.state;

import dev.skald.core.routing.ShardSpec;
import dev.skald.core.wire.Output;

/** The row in which a shard records its own range and replicas, once they have changed. */
public record Placement(ShardSpec spec) implements Row {
  public static final Key KEY = Key.of(Table.PLACEMENT.key());

  /** What the shard's log says, or {@code founding} if it has never changed. */
  public static ShardSpec get(Rows rows, ShardSpec founding) {
    Placement row = rows.get(KEY, in -> new Placement(ShardSpec.read(in)));
    // The upper half of a split starts with its parent's row.
    return row == null || row.spec().id() != founding.id() ? founding : row.spec();
  }

  public static void put(Rows rows, ShardSpec spec) {
    rows.put(KEY, new Placement(spec));
  }

  @Override
  public void writeTo(Output out) {
    spec.writeTo(out);
  }
}
