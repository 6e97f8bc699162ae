package dev.skald.core.state;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The small values that the latest scan of each table passed over. A queue lists its next keys and
 * then reads those rows, and a scan gives a row for a fifth of what a read costs.
 */
final class Scanned {
  private static final int LARGEST_VALUE = 1024;
  private static final int MOST_ROWS = 1024;

  private final Map<Byte, Map<Key, byte[]>> tables = new HashMap<>();

  /** Forgets the last scan of the table that {@code from} is in. */
  void begin(Key from) {
    tables.remove(from.bytes()[0]);
  }

  void keep(Key key, byte[] value) {
    Map<Key, byte[]> rows = tables.computeIfAbsent(key.bytes()[0], table -> new HashMap<>());
    if (value.length <= LARGEST_VALUE && rows.size() < MOST_ROWS) {
      rows.put(key, value);
    }
  }

  /** Gives a row's value once. */
  byte @Nullable [] take(Key key) {
    Map<Key, byte[]> rows = tables.get(key.bytes()[0]);
    return rows == null ? null : rows.remove(key);
  }

  /** Must follow any change to the store. */
  void clear() {
    tables.clear();
  }
}
