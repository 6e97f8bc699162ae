package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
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
 * @param destination the place that has them, or 0 in format 6, which does not say
 */
public record Archived(int shard, long index, Mark mark, long since, long destination)
    implements Row {
  public static final Key KEY = Key.of(Table.BACKUP.key().u8(21));

  public static @Nullable Archived in(Rows rows) {
    return rows.get(KEY, Archived::read);
  }

  private static Archived read(Input in) {
    int shard = in.i32();
    long destination = in.fields().number(Field.ARCHIVE_DESTINATION);
    return new Archived(shard, in.varlong(), Mark.read(in), in.varlong(), destination);
  }

  /** The same chain, up to a later entry. */
  public Archived upTo(long laterIndex, Mark later) {
    return new Archived(shard, laterIndex, later, since, destination);
  }

  @Override
  public void writeTo(Output out) {
    out.i32(shard).fields(Fields.NONE.with(Field.ARCHIVE_DESTINATION, destination));
    mark.writeTo(out.varint(index)).varint(since);
  }
}
