package dev.skald.core.state;

import dev.skald.core.port.Store;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * A replica's committed resident work: for each kind, the last image and the records since. They
 * are only bytes here. A checkpoint saves each stream as rows, and a new leader replays it.
 */
final class RecordStreams {
  private static final Resident.Kind[] KINDS = Resident.Kind.values();
  private static final int KEY_BYTES = 2;
  private static final long NO_RECORD = Long.MAX_VALUE;

  /**
   * A longer stream goes on in further rows. Each checkpoint has a version of it, and a compaction
   * holds one row from each of dozens of those.
   */
  private static final int ROW_BYTES = 64 << 10;

  /** In place of a kind, it names the row that has {@link #recordedFrom}, if any has a date. */
  private static final int DATES = 127;

  /** A larger buffer is given up once it is mostly unused. */
  private static final int KEPT_BYTES = 1 << 20;

  private record Change(byte[] bytes, int keyLength, int valueLength) {}

  /** For each kind, its row's key and then its value: the image's length, and the records. */
  private final Output[] rows = new Output[KINDS.length];

  private final boolean[] unsaved = new boolean[KINDS.length];

  /** For each kind, how many rows the store has, or will have once its checkpoints have ended. */
  private final int[] savedParts = new int[KINDS.length];

  /** For each kind, a time that all the records since its image came after, if there are any. */
  private final long[] recordedFrom = new long[KINDS.length];

  RecordStreams(Store store) {
    byte[] dated = store.get(keyOf(DATES, 0).toBytes());
    Input dates = new Input(dated == null ? new byte[0] : dated);
    for (int kind = 0; kind < rows.length; kind++) {
      Output row = Table.META.key().u8(kind);
      rows[kind] = row;
      byte[] stored = store.get(row.toBytes());
      if (stored == null) {
        row.varint(0);
      } else {
        row.raw(stored);
      }
      int parts = 1;
      while (stored != null
          && stored.length == ROW_BYTES
          && (stored = store.get(keyOf(kind, parts).toBytes())) != null) {
        row.raw(stored);
        parts++;
      }
      savedParts[kind] = parts;
      long date = dates.remaining() > 0 ? dates.varlong() : Store.UNDATED;
      recordedFrom[kind] = isOnlyImage(KINDS[kind]) ? NO_RECORD : date;
    }
  }

  private boolean isOnlyImage(Resident.Kind kind) {
    try {
      return bytesSinceImage(kind) == 0;
    } catch (MalformedException reportedByTheLeader) {
      return false;
    }
  }

  /** Adds a section to a batch. */
  static void write(Output batch, Resident.Kind kind, boolean image, Output records) {
    batch.u8(kind.ordinal()).bool(image).varint(records.size());
    batch.raw(records.array(), 0, records.size());
  }

  /** Takes the sections of the next batch. */
  void add(Input sections, long time) {
    while (sections.remaining() > 0) {
      int kind = sections.oneOf(KINDS).ordinal();
      boolean image = sections.bool();
      int length = sections.varint();
      if (image) {
        Output old = rows[kind];
        boolean wasteful = old.array().length > Math.max(KEPT_BYTES, 4L * old.size());
        rows[kind] = (wasteful ? Table.META.key().u8(kind) : old.resize(KEY_BYTES)).varint(length);
        recordedFrom[kind] = NO_RECORD;
      } else if (length > 0) {
        recordedFrom[kind] = Math.min(recordedFrom[kind], time);
      }
      rows[kind].raw(sections.array(), sections.skip(length), length);
      unsaved[kind] = true;
    }
  }

  /** See {@link CommittedState#oldestRecord}. */
  OptionalLong oldestRecord() {
    return Arrays.stream(recordedFrom).filter(time -> time != NO_RECORD).min();
  }

  long heapBytes() {
    long bytes = 0;
    for (Output row : rows) {
      bytes += row.array().length;
    }
    return bytes;
  }

  /** Gives up the room that streams have had no use for since their last image. */
  void trim() {
    for (int kind = 0; kind < rows.length; kind++) {
      Output row = rows[kind];
      if (row.array().length > 2L * row.size() + ROW_BYTES / 8) {
        rows[kind] = new Output(row.size()).raw(row.array(), 0, row.size());
      }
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

  /** Copies the streams that have changed since the last call, as rows. */
  Store.Changes takeChanges() {
    List<Change> changed = new ArrayList<>();
    for (int kind = 0; kind < rows.length; kind++) {
      if (!unsaved[kind]) {
        continue;
      }
      unsaved[kind] = false;
      int parts = 0;
      for (Input rest = value(KINDS[kind]); rest.remaining() > 0; ) {
        Output row = keyOf(kind, parts++);
        int keyLength = row.size();
        int length = Math.min(ROW_BYTES, rest.remaining());
        changed.add(
            new Change(
                row.raw(rest.array(), rest.skip(length), length).array(), keyLength, length));
      }
      for (int stale = parts; stale < savedParts[kind]; stale++) {
        Output key = keyOf(kind, stale);
        changed.add(new Change(key.array(), key.size(), -1));
      }
      savedParts[kind] = parts;
    }
    if (!changed.isEmpty()) {
      changed.add(dates());
    }
    return visitor ->
        changed.forEach(
            row -> visitor.visit(row.bytes, 0, row.keyLength, row.keyLength, row.valueLength));
  }

  private Change dates() {
    Output row = keyOf(DATES, 0);
    boolean any = false;
    for (long time : recordedFrom) {
      long date = time == NO_RECORD ? Store.UNDATED : time;
      row.varint(date);
      any |= date != Store.UNDATED;
    }
    return new Change(row.array(), KEY_BYTES, any ? row.size() - KEY_BYTES : -1);
  }

  private static Output keyOf(int kind, int part) {
    Output key = Table.META.key().u8(kind);
    return part == 0 ? key : key.i32(part);
  }
}
