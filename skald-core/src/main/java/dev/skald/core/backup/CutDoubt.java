package dev.skald.core.backup;

import dev.skald.core.state.BatchOutline;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The row that says which of a shard's cuts its clocks can't vouch for. Such a cut keeps sagas
 * whole, but may hold a client's write without an earlier one on another shard.
 *
 * @param cut the latest that is in doubt, or 0
 * @param goesOn whether the next is in doubt too, whichever leader takes it
 */
public record CutDoubt(long cut, boolean goesOn) implements Row {
  public static final Key KEY = Key.of(Table.BACKUP.key().u8(22));

  public static CutDoubt in(Rows rows) {
    CutDoubt row = rows.get(KEY, CutDoubt::read);
    return row == null ? new CutDoubt(0, false) : row;
  }

  /** Whether that batch, which ends in that cut, puts it in doubt. */
  public static boolean isIn(byte[] batch, long cut) {
    Input row = BatchOutline.valueIn(batch, KEY);
    return row != null && read(row).cut == cut;
  }

  private static CutDoubt read(Input in) {
    return new CutDoubt(in.varlong(), in.bool());
  }

  @Override
  public void writeTo(Output out) {
    out.varint(cut).bool(goesOn);
  }
}
