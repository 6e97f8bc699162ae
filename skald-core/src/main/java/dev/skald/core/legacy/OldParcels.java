package dev.skald.core.legacy;

import dev.skald.core.channel.ChannelSpec;
import dev.skald.core.channel.Lane;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import java.util.List;

/**
 * Makes a spilled parcel of each unconfirmed one of formats 1 to 3. Those packed a batch's small
 * parcels into one row, which stayed until all of them were confirmed.
 */
final class OldParcels implements Migration.Step {
  /** Stands in a packed row's key for a destination, and sorts after any. */
  private static final int PACKED = -1;

  @Override
  public Table table() {
    return Table.OUTBOX;
  }

  @Override
  public void convert(Migration batch, Key key) {
    if (key.from(1 + Integer.BYTES).i32() != PACKED) {
      OldMessages.rewriteRow(batch, key);
      return;
    }
    List<OldChannels.Numbers> channels = OldChannels.in(batch.rows);
    Input packed = new Input(batch.rows.require(key, Row.Raw::read).bytes());
    while (packed.remaining() > 0) {
      int owner = packed.i32();
      Lane lane = Lane.read(packed);
      long number = packed.varlong();
      Row.Raw parcel = new Row.Raw(OldMessages.rewrite(packed.bytes()));
      for (OldChannels.Numbers channel : channels) {
        ChannelSpec spec = channel.spec();
        if (spec.source() == batch.shard.id()
            && spec.lane() == lane
            && spec.ownerOf(number) == owner
            && number >= channel.confirmed()) {
          batch.rows.put(spec.rowOf(number), parcel);
        }
      }
    }
    batch.rows.delete(key);
  }
}
