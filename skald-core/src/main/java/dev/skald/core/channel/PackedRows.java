package dev.skald.core.channel;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A batch's small parcels, whatever their channels, are packed into one row. It is written once,
 * and deleted when no channel holds any of them. Until then they also stay in memory.
 */
final class PackedRows {
  /** Stands in a packed row's key where a parcel's own row has its destination. */
  private static final int ANY_DESTINATION = -1;

  /** The most that a parcel's name and length take in a packed row. */
  private static final int ENTRY_WEIGHT = 16;

  /** A parcel in a packed row. Several channels hold it if its receiver has split. */
  final class Entry {
    final Parcel.Id id;
    final Parcel parcel;
    private final PackedRow row;
    private int holds;

    private Entry(Parcel.Id id, Parcel parcel, PackedRow row) {
      this.id = id;
      this.parcel = parcel;
      this.row = row;
    }

    Entry hold() {
      holds++;
      row.holds++;
      return this;
    }

    void letGo() {
      holds--;
      if (--row.holds == 0) {
        context.rows.delete(row.key);
      }
    }
  }

  private static final class PackedRow {
    final Key key;
    int holds;

    PackedRow(Key key) {
      this.key = key;
    }
  }

  /** The open batch's packed row, which can still grow. */
  private final class Draft implements Row {
    final long batch = context.rows.batch();
    final PackedRow row = new PackedRow(Key.of(prefix().i64(batch)));
    final List<Entry> entries = new ArrayList<>();
    int weight;

    @Override
    public void writeTo(Output out) {
      for (Entry entry : entries) {
        if (entry.holds > 0) {
          entry.parcel.writeTo(entry.id.writeTo(out).varint(entry.parcel.weight()));
        }
      }
    }

    @Override
    public int encodedSize(Output scratch) {
      return weight;
    }
  }

  private final BatchContext context;
  private @Nullable Draft draft;

  PackedRows(BatchContext context) {
    this.context = context;
  }

  private Output prefix() {
    return Table.OUTBOX.key().i32(context.shard.id()).i32(ANY_DESTINATION);
  }

  static boolean isPacked(Key row) {
    return row.from(1 + Integer.BYTES).i32() == ANY_DESTINATION;
  }

  static void forEachParcel(Rows rows, Key row, BiConsumer<Parcel.Id, Parcel> visit) {
    Input in = new Input(rows.require(row, Row.Raw::read).bytes());
    while (in.remaining() > 0) {
      visit.accept(Parcel.Id.read(in), Parcel.read(new Input(in.bytes())));
    }
  }

  /** All that earlier leaders left in packed rows, confirmed or not. Nobody holds any of it yet. */
  Map<Parcel.Id, Entry> load() {
    Map<Parcel.Id, Entry> found = new HashMap<>();
    for (Key key : context.rows.keys(prefix(), Integer.MAX_VALUE)) {
      PackedRow row = new PackedRow(key);
      forEachParcel(context.rows, key, (id, parcel) -> found.put(id, new Entry(id, parcel, row)));
    }
    return found;
  }

  /** Puts an empty parcel in the open batch's packed row. */
  Entry add(Parcel.Id id, Parcel parcel) {
    Draft open = open();
    Entry entry = new Entry(id, parcel, open.row);
    open.entries.add(entry);
    open.weight += ENTRY_WEIGHT;
    return entry;
  }

  /** A parcel in the open batch's packed row has grown by this much. */
  void grew(int bytes) {
    Draft open = open();
    open.weight += bytes;
    context.rows.insert(open.row.key, open);
  }

  private Draft open() {
    if (draft == null || draft.batch != context.rows.batch()) {
      draft = new Draft();
      context.rows.insert(draft.row.key, draft);
      context.afterEventualCommit(draft.entries::clear);
    }
    return draft;
  }
}
