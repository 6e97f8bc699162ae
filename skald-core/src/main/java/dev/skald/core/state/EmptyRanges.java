package dev.skald.core.state;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Ranges of keys that scans have found to hold no row. A deleted row leaves a tombstone in every
 * layer for a while, so without these a collection that is used as a queue would have each scan
 * step over all that it has ever held.
 */
public final class EmptyRanges {
  private static final int MOST = 1024;

  /** {@code growths} counts how often its end has moved on, as deletions at a queue's head do. */
  private record Range(Key end, long growths) {}

  /** By where they start. They do not overlap. */
  private final TreeMap<Key, Range> ranges = new TreeMap<>();

  private final boolean[] tables = new boolean[256];

  /** The first key at or after {@code from} that may have a row. */
  public Key skip(Key from) {
    Map.Entry<Key, Range> range = holding(from);
    return range == null ? from : range.getValue().end();
  }

  private Map.@Nullable Entry<Key, Range> holding(Key key) {
    Map.Entry<Key, Range> range = ranges.floorEntry(key);
    return range != null && key.compareTo(range.getValue().end()) < 0 ? range : null;
  }

  /** There is no row from {@code from} up to {@code to}, within one table. */
  public void add(Key from, Key to) {
    if (from.compareTo(to) >= 0) {
      return;
    }
    Map.Entry<Key, Range> before = ranges.floorEntry(from);
    Key start = from;
    Key end = skip(to).table() == from.table() ? skip(to) : to;
    long growths = 0;
    if (before != null
        && before.getKey().table() == from.table()
        && from.compareTo(before.getValue().end()) <= 0) {
      start = before.getKey();
      growths = before.getValue().growths() + (end.equals(before.getValue().end()) ? 0 : 1);
    }
    ranges.subMap(start, end).clear();
    if (ranges.size() == MOST) {
      forgetLeastUseful();
    }
    ranges.put(start, new Range(end, growths));
    tables[from.table()] = true;
  }

  /** A range that never grew hides few tombstones, if any. */
  private void forgetLeastUseful() {
    ranges.entrySet().stream()
        .sorted(Comparator.comparingLong(range -> range.getValue().growths()))
        .limit(MOST / 2)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(ranges::remove);
  }

  /** The key now has a row. */
  void filled(Key key) {
    Map.Entry<Key, Range> range = tables[key.table()] ? holding(key) : null;
    if (range != null) {
      ranges.put(range.getKey(), new Range(key, range.getValue().growths()));
    }
  }
}
