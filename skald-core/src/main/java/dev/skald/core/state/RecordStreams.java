package dev.skald.core.state;

import dev.skald.core.port.Store;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;

/**
 * A replica's committed resident work: for each kind, the last image and the records since. They
 * are only bytes here. A checkpoint saves each stream as one row, and a new leader replays it.
 */
final class RecordStreams {
  private static final Resident.Kind[] KINDS = Resident.Kind.values();
  private static final int KEY_BYTES = 2;

  /** A larger buffer is given up once it is mostly unused. */
  private static final int KEPT_BYTES = 1 << 20;

  /** For each kind, its row's key and then its value: the image's length, and the records. */
  private final Output[] rows = new Output[KINDS.length];

  private final boolean[] unsaved = new boolean[KINDS.length];

  RecordStreams(Store store) {
    for (int kind = 0; kind < rows.length; kind++) {
      Output row = Table.META.key().u8(kind);
      rows[kind] = row;
      byte[] stored = store.get(row.toBytes());
      if (stored == null) {
        row.varint(0);
      } else {
        row.raw(stored);
      }
    }
  }

  /** Adds a section to a batch. */
  static void write(Output batch, Resident.Kind kind, boolean image, Output records) {
    batch.u8(kind.ordinal()).bool(image).varint(records.size());
    batch.raw(records.array(), 0, records.size());
  }

  /** Takes the sections of the next batch. */
  void add(Input sections) {
    while (sections.remaining() > 0) {
      int kind = sections.oneOf(KINDS).ordinal();
      boolean image = sections.bool();
      int length = sections.varint();
      if (image) {
        Output old = rows[kind];
        boolean wasteful = old.array().length > Math.max(KEPT_BYTES, 4L * old.size());
        rows[kind] = (wasteful ? Table.META.key().u8(kind) : old.resize(KEY_BYTES)).varint(length);
      }
      rows[kind].raw(sections.array(), sections.skip(length), length);
      unsaved[kind] = true;
    }
  }

  /** All that rebuilds that kind of work. It is valid until the next {@link #add}. */
  Input records(Resident.Kind kind) {
    Input value = value(kind);
    value.varint();
    return value;
  }

  int bytesSinceImage(Resident.Kind kind) {
    Input value = value(kind);
    int image = value.varint();
    return value.remaining() - image;
  }

  private Input value(Resident.Kind kind) {
    Output row = rows[kind.ordinal()];
    return new Input(row.array(), KEY_BYTES, row.size());
  }

  /** Copies the streams that have changed since the last call. */
  Store.Changes takeChanges() {
    List<byte[]> changed = new ArrayList<>();
    for (int kind = 0; kind < rows.length; kind++) {
      if (unsaved[kind]) {
        unsaved[kind] = false;
        changed.add(rows[kind].toBytes());
      }
    }
    return visitor ->
        changed.forEach(row -> visitor.visit(row, 0, KEY_BYTES, KEY_BYTES, row.length - KEY_BYTES));
  }
}
