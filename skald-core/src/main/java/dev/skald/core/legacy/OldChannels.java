package dev.skald.core.legacy;

import dev.skald.core.channel.Backlogs;
import dev.skald.core.channel.ChannelSpec;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Marks;
import dev.skald.core.channel.Predecessor;
import dev.skald.core.channel.Restarts;
import dev.skald.core.channel.SharedParcels;
import dev.skald.core.state.Key;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Input;
import java.util.List;

/** Makes resident the channels' numbers and marks, which formats 1 to 3 kept in rows. */
final class OldChannels implements Migration.Step {
  /** A channel's row. Small parcels may follow the last that it counts. */
  record Numbers(ChannelSpec spec, long confirmed, long next, long bytes) {
    private static Numbers read(Input key, Input in) {
      int destination = key.i32();
      int end = in.i32();
      int source = in.i32();
      long confirmed = in.varlong();
      long next = in.varlong();
      Predecessor first = confirmed == 0 ? Predecessor.read(in) : Predecessor.NONE;
      long bytes = in.varlong();
      SharedParcels shared = SharedParcels.read(in);
      ChannelSpec spec =
          new ChannelSpec(source, destination, end, Lane.read(key), first, shared, Restarts.NONE);
      return new Numbers(spec, confirmed, next, bytes);
    }
  }

  static List<Numbers> in(Rows rows) {
    return rows.keys(Table.CHANNEL.key(), Integer.MAX_VALUE).stream()
        .map(key -> Numbers.read(key.from(1), valueOf(rows, key)))
        .toList();
  }

  private static Input valueOf(Rows rows, Key key) {
    return new Input(rows.require(key, Row.Raw::read).bytes());
  }

  /** {@link OldParcels} must have given each parcel a row of its own. */
  @Override
  public void begin(Migration batch) {
    Rows rows = batch.rows;
    Backlogs backlogs = rows.record(Resident.Kind.CHANNELS, Backlogs::new, 0, false).work();
    for (Numbers channel : in(rows)) {
      long next = channel.next;
      long bytes = channel.bytes;
      for (Row.Raw later;
          (later = rows.get(channel.spec.rowOf(next), Row.Raw::read)) != null;
          next++) {
        bytes += later.bytes().length;
      }
      backlogs.add(channel.spec, channel.confirmed, next, bytes);
    }
    rows.forEachKey(Table.CHANNEL, rows::delete);

    Marks marks = rows.record(Resident.Kind.INBOX_MARKS, Marks::new, 0, false).work();
    for (Key key : rows.keys(Table.INBOX_MARK.key(), Integer.MAX_VALUE)) {
      Input name = key.from(1);
      Input mark = valueOf(rows, key);
      marks.move(marks.of(name.i32(), Lane.read(name)), 0, mark.varlong(), mark.varint());
      rows.delete(key);
    }
  }
}
