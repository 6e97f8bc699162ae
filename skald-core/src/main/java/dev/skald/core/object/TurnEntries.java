package dev.skald.core.object;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.EmptyRanges;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.usercode.NotReadyException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An object's collections as one turn sees them: the stored entries, under its own changes. */
final class TurnEntries {
  static final int MAX_PAGE_BYTES = 16 << 20;

  /** How long a page may hold up the loop in ranges where the store has only tombstones. */
  private static final long MOST_FRUITLESS_NANOS = 250_000_000;

  private final BatchContext context;
  private final NavigableMap<Key, byte[]> puts = new TreeMap<>();

  /** The keys that the turn has put or removed. */
  private final Set<Key> changed = new HashSet<>();

  /** Where the turn has changed every stored entry, as it does at the head of a queue. */
  private final EmptyRanges passed = new EmptyRanges();

  TurnEntries(BatchContext context) {
    this.context = context;
  }

  /** Puts an entry, or with null removes it. */
  void set(Key key, byte @Nullable [] value) {
    changed.add(key);
    if (value == null) {
      puts.remove(key);
    } else {
      puts.put(key, value);
    }
  }

  byte @Nullable [] get(Key key) {
    if (changed.contains(key)) {
      return puts.get(key);
    }
    Row.Raw stored = context.rows.get(key, Row.Raw::read);
    return stored == null ? null : stored.bytes();
  }

  /**
   * The first entries of a range. There may be too few only if they pass {@link #MAX_PAGE_BYTES}.
   */
  List<Map.Entry<Key, byte[]>> page(Key from, Key end, int limit) {
    NavigableMap<Key, byte[]> page = storedPage(from, end, limit);
    puts.subMap(from, end).entrySet().stream()
        .limit(limit)
        .forEach(put -> page.put(put.getKey(), put.getValue()));
    return page.entrySet().stream().limit(limit).toList();
  }

  private NavigableMap<Key, byte[]> storedPage(Key from, Key end, int limit) {
    NavigableMap<Key, byte[]> page = new TreeMap<>();
    long bytes = 0;
    long fruitlessNanos = 0;
    int hidden = 0;
    Key next = passed.skip(from);
    while (next != null && page.size() < limit && bytes <= MAX_PAGE_BYTES) {
      long began = context.loop.nanos();
      KeyPage keys = context.rows.page(next, end, limit - page.size() + hidden + 1);
      for (Key key : keys.keys()) {
        if (changed.contains(key)) {
          hidden++;
        } else if (page.size() < limit) {
          byte[] value = context.rows.require(key, Row.Raw::read).bytes();
          page.put(key, value);
          bytes += value.length;
        }
        if (bytes > MAX_PAGE_BYTES) {
          break;
        }
      }
      next = keys.next();
      fruitlessNanos += keys.keys().isEmpty() ? context.loop.nanos() - began : 0;
      if (next != null && fruitlessNanos > MOST_FRUITLESS_NANOS) {
        context.rows.exploreLater(next, end);
        throw new NotReadyException("the shard is still looking for the collection's next entry");
      }
    }
    passed.add(from, page.isEmpty() ? end : page.firstKey());
    return page;
  }
}
