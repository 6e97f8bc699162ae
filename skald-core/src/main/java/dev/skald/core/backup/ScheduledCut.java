package dev.skald.core.backup;

import dev.skald.core.state.BatchOutline;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cut that the latest backup has asked a shard to keep. It is a row, so that the next leader
 * and both halves of a split keep it too.
 *
 * @param number counts the cluster's backups
 * @param cut the cut, which is due at that time
 * @param keeper null until the shard has reached it
 */
public record ScheduledCut(long number, long cut, @Nullable Keeper keeper) implements Row {
  private static final Key KEY = Key.of(Table.BACKUP.key().u8(20));

  /**
   * The range that the shard had at the cut, and the nodes that then saved its files, its leader's
   * first.
   */
  public record Keeper(int shard, int end, List<Integer> nodes) {}

  public static @Nullable ScheduledCut in(Rows rows) {
    return rows.get(KEY, ScheduledCut::read);
  }

  /** What a batch makes of it, if anything. */
  public static @Nullable ScheduledCut in(byte[] batch) {
    Input row = BatchOutline.valueIn(batch, KEY);
    return row == null ? null : read(row);
  }

  private static ScheduledCut read(Input in) {
    return new ScheduledCut(
        in.varlong(),
        in.varlong(),
        in.bool() ? new Keeper(in.i32(), in.i32(), in.list(Input::varint)) : null);
  }

  @Override
  public void writeTo(Output out) {
    out.varint(number).varint(cut).bool(keeper != null);
    if (keeper != null) {
      out.i32(keeper.shard).i32(keeper.end).varints(keeper.nodes);
    }
  }

  public ScheduledCut putIn(Rows rows) {
    rows.put(KEY, this);
    return this;
  }
}
