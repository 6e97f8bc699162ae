package dev.skald.core.state;

import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoded values of small rows that have been read, so that reading them again after a
 * checkpoint does not go to the store. It is two flat arrays, which cost the garbage collector
 * nothing. When they are full it starts again, with twice the room up to a limit.
 */
final class RowCache {
  private static final int FIRST_BYTES = 1 << 10;
  private static final int MOST_BYTES = 4 << 20;
  private static final int BYTES_FOR_AN_ENTRY = 32;
  private static final int LARGEST_ROW = 512;

  /** Lets a value grow a little where it lies. */
  private static final int SLACK = 8;

  // A cell holds the key's length, the room for the value, the value's length, the key and the
  // value.
  private static final int ROOM = 4;
  private static final int LENGTH = 8;
  private static final int KEY = 12;
  private static final int FORGOTTEN = -1;

  /** Each entry is a key's hash, over one more than the offset of its cell, or else 0. */
  private long[] entries = new long[FIRST_BYTES / BYTES_FOR_AN_ENTRY];

  private byte[] cells = new byte[FIRST_BYTES];
  private int used;
  private int count;

  /** The value, which is valid until the next change to this cache. */
  @Nullable Input get(Key key) {
    int cell = cellOf(entries[probe(key)]);
    int length = cell < 0 ? FORGOTTEN : Bytes.getInt(cells, cell + LENGTH);
    int from = cell + KEY + key.bytes().length;
    return length == FORGOTTEN ? null : new Input(cells, from, from + length);
  }

  /** Keeps a row's present value, if it is small. */
  void add(Key key, byte[] bytes, int from, int length) {
    int size = KEY + key.bytes().length + length + SLACK;
    if (size > LARGEST_ROW) {
      return;
    }
    if (size > cells.length - used || count == entries.length / 2) {
      startAgain();
    }
    int at = probe(key);
    count += entries[at] == 0 ? 1 : 0;
    entries[at] = (long) key.hashCode() << 32 | (used + 1);
    Bytes.setInt(cells, used, key.bytes().length);
    Bytes.setInt(cells, used + ROOM, length + SLACK);
    System.arraycopy(key.bytes(), 0, cells, used + KEY, key.bytes().length);
    write(used, key, bytes, from, length);
    used += size;
  }

  /** A row has changed to the first {@code length} of these bytes. */
  void changed(Key key, byte[] bytes, int length) {
    int cell = cellOf(entries[probe(key)]);
    if (cell >= 0 && length <= Bytes.getInt(cells, cell + ROOM)) {
      write(cell, key, bytes, 0, length);
    } else if (cell >= 0) {
      Bytes.setInt(cells, cell + LENGTH, FORGOTTEN);
    }
  }

  void deleted(Key key) {
    int cell = cellOf(entries[probe(key)]);
    if (cell >= 0) {
      Bytes.setInt(cells, cell + LENGTH, FORGOTTEN);
    }
  }

  private void write(int cell, Key key, byte[] bytes, int from, int length) {
    Bytes.setInt(cells, cell + LENGTH, length);
    System.arraycopy(bytes, from, cells, cell + KEY + key.bytes().length, length);
  }

  private void startAgain() {
    if (cells.length < MOST_BYTES) {
      cells = new byte[2 * cells.length];
      entries = new long[2 * entries.length];
    } else {
      Arrays.fill(entries, 0);
    }
    used = count = 0;
  }

  /** The place of the key's entry, or the free one where it belongs. */
  private int probe(Key key) {
    int mask = entries.length - 1;
    int at = key.hashCode() & mask;
    while (entries[at] != 0 && !isFor(entries[at], key)) {
      at = (at + 1) & mask;
    }
    return at;
  }

  private boolean isFor(long entry, Key key) {
    if ((int) (entry >>> 32) != key.hashCode()) {
      return false;
    }
    int from = cellOf(entry) + KEY;
    int to = from + Bytes.getInt(cells, cellOf(entry));
    return Arrays.equals(cells, from, to, key.bytes(), 0, key.bytes().length);
  }

  private static int cellOf(long entry) {
    return (int) entry - 1;
  }
}
