package dev.skald.core.state;

import java.util.Map;
import java.util.TreeMap;

/**
 * Ranges of keys that scans have found to hold no row. A deleted row leaves a tombstone in every
 * layer for a while, so without these a collection that is used as a queue would have each scan
 * step over all that it has ever held.
 */
final class EmptyRanges {
  private static final int MOST = 1024;

  /** Where each range ends, by where it starts. They do not overlap. */
  private final TreeMap<Key, Key> ranges = new TreeMap<>();

  private final boolean[] tables = new boolean[256];

  /** The first key at or after {@code from} that may have a row. */
  Key skip(Key from) {
    Map.Entry<Key, Key> range = ranges.floorEntry(from);
    return range != null && from.compareTo(range.getValue()) < 0 ? range.getValue() : from;
  }

  /** There is no row from {@code from} up to {@code to}, within one table. */
  void add(Key from, Key to) {
    if (from.compareTo(to) >= 0) {
      return;
    }
    Map.Entry<Key, Key> before = ranges.floorEntry(from);
    boolean joins =
        before != null
            && before.getKey().table() == from.table()
            && from.compareTo(before.getValue()) <= 0;
    Key start = before != null && joins ? before.getKey() : from;
    Key end = skip(to);
    ranges.subMap(start, end).clear();
    if (ranges.size() == MOST) {
      ranges.clear();
    }
    ranges.put(start, end.table() == from.table() ? end : to);
    tables[from.table()] = true;
  }

  /** The key now has a row. */
  void filled(Key key) {
    Map.Entry<Key, Key> range = tables[key.table()] ? ranges.floorEntry(key) : null;
    if (range != null && key.compareTo(range.getValue()) < 0) {
      ranges.put(range.getKey(), key);
    }
  }
}
