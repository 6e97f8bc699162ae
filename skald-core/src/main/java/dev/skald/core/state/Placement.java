package dev.skald.core.state;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The row in which a shard records its own range and replicas, once they have changed.
 *
 * @param floor after a move, a term that the old group stays below, and otherwise 0
 * @param founders after a move, the runs of the new group's members that saw it made
 */
public record Placement(ShardSpec spec, int floor, List<Long> founders) implements Row {
  public static final Key KEY = Key.of(Table.PLACEMENT.key());

  /** What the shard's log says, or {@code founding} if it has never changed. */
  public static ShardSpec get(Rows rows, ShardSpec founding) {
    Placement row = rows.get(KEY, Placement::read);
    // The upper half of a split starts with its parent's row.
    return row == null || row.spec().id() != founding.id() ? founding : row.spec();
  }

  /** Whether it names a later Raft group of that shard. */
  public boolean ends(ShardSpec group) {
    return spec.id() == group.id() && spec.generation() > group.generation();
  }

  public static @Nullable Placement in(CommittedState state) {
    Input stored = state.get(KEY);
    return stored == null ? null : read(stored);
  }

  /** The row that a batch writes, if any. */
  public static @Nullable Placement in(byte[] batch) {
    List<ChangeIndex.Change> changes = new ArrayList<>();
    new BatchFormat().read(batch).forEachIn(Table.PLACEMENT, changes::add);
    Input written = changes.isEmpty() ? null : changes.getLast().value();
    return written == null ? null : read(written);
  }

  public static void put(Rows rows, ShardSpec spec) {
    rows.put(KEY, new Placement(spec, 0, List.of()));
  }

  private static Placement read(Input in) {
    ShardSpec spec = ShardSpec.read(in);
    return in.remaining() == 0
        ? new Placement(spec, 0, List.of())
        : new Placement(spec, in.varint(), in.list(Input::i64));
  }

  @Override
  public void writeTo(Output out) {
    spec.writeTo(out);
    if (floor > 0) {
      out.varint(floor).list(founders, out::i64);
    }
  }
}
