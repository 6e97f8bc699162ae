package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * The row that says how far the archive has a shard's batches, so that the next leader goes on from
 * there.
 *
 * @param shard whose log {@code index} is in. The upper half of a split starts with its whole's
 *     row.
 * @param mark the state after the entry at that index
 * @param since the archive may lack batches up to the first after this cut, so only a backup of a
 *     later cut can be its base
 */
public record Archived(int shard, long index, Mark mark, long since) implements Row {
  public static final Key KEY = Key.of(Table.BACKUP.key().u8(21));

  public static @Nullable Archived in(Rows rows) {
    return rows.get(KEY, in -> new Archived(in.i32(), in.varlong(), Mark.read(in), in.varlong()));
  }

  @Override
  public void writeTo(Output out) {
    mark.writeTo(out.i32(shard).varint(index)).varint(since);
  }
}
