package dev.skald.core.state;

import dev.skald.core.port.Store;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stored values that are about to be asked for, or have just been. The store gives a row far more
 * cheaply in a scan, or along with others, than by itself.
 */
final class ReadAhead {
  private static final int BYTES_A_TABLE = 1 << 20;
  private static final int ROW_OVERHEAD = 128;

  /** A larger value costs little more to read by itself, and every shard might keep one. */
  private static final int LARGEST_KEPT = 16 << 10;

  private static final class Kept {
    final Map<Key, byte[]> values = new HashMap<>();
    long bytes;

    // Work often reads one row several times, before it changes that.
    @Nullable Key lastKey;
    byte @Nullable [] lastValue;
  }

  private final @Nullable Kept[] tables = new Kept[256];

  /** Keeps a value. If its table is full, what has not been taken so far is forgotten. */
  void keep(Key key, byte[] value) {
    if (value.length > LARGEST_KEPT) {
      return;
    }
    Kept kept = keptFor(key);
    if (kept.bytes > BYTES_A_TABLE) {
      kept.values.clear();
      kept.bytes = 0;
    }
    if (kept.values.put(key, value) == null) {
      kept.bytes += weight(key, value);
    }
  }

  /** Gives a value that is kept, or else reads it. Only each table's last stays kept. */
  byte @Nullable [] read(Key key, Store store) {
    Kept kept = keptFor(key);
    if (key.equals(kept.lastKey)) {
      return kept.lastValue;
    }
    byte[] value = kept.values.isEmpty() ? null : kept.values.remove(key);
    if (value != null) {
      kept.bytes -= weight(key, value);
    } else {
      value = store.get(key.bytes());
    }
    if (value != null && value.length <= LARGEST_KEPT) {
      kept.lastKey = key;
      kept.lastValue = value;
    }
    return value;
  }

  private Kept keptFor(Key key) {
    Kept kept = tables[key.table()];
    if (kept == null) {
      kept = tables[key.table()] = new Kept();
    }
    return kept;
  }

  /** Must follow any change to the store. */
  void clear() {
    Arrays.fill(tables, null);
  }

  private static int weight(Key key, byte[] value) {
    return ROW_OVERHEAD + key.bytes().length + value.length;
  }
}
