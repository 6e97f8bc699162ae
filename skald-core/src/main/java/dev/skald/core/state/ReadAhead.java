package dev.skald.core.state;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stored values that are about to be asked for. The store gives a row far more cheaply in a scan,
 * or along with others, than by itself.
 */
final class ReadAhead {
  private static final int BYTES_A_TABLE = 1 << 20;
  private static final int ROW_OVERHEAD = 128;

  /** A larger value costs little more to read by itself, and every shard might keep one. */
  private static final int LARGEST_KEPT = 16 << 10;

  private static final class Kept {
    final Map<Key, byte[]> values = new HashMap<>();
    long bytes;
  }

  private final @Nullable Kept[] tables = new Kept[256];

  /** Keeps a value. If its table is full, what has not been taken so far is forgotten. */
  void keep(Key key, byte[] value) {
    if (value.length > LARGEST_KEPT) {
      return;
    }
    Kept kept = tables[key.table()];
    if (kept == null) {
      kept = tables[key.table()] = new Kept();
    }
    if (kept.bytes > BYTES_A_TABLE) {
      kept.values.clear();
      kept.bytes = 0;
    }
    if (kept.values.put(key, value) == null) {
      kept.bytes += weight(key, value);
    }
  }

  /** Gives a value once. */
  byte @Nullable [] take(Key key) {
    Kept kept = tables[key.table()];
    byte[] value = kept == null ? null : kept.values.remove(key);
    if (kept != null && value != null) {
      kept.bytes -= weight(key, value);
    }
    return value;
  }

  /** Must follow any change to the store. */
  void clear() {
    Arrays.fill(tables, null);
  }

  private static int weight(Key key, byte[] value) {
    return ROW_OVERHEAD + key.bytes().length + value.length;
  }
}
