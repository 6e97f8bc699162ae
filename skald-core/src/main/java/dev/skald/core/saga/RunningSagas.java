package dev.skald.core.saga;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists a shard's running sagas, and counts them by type. A new leader walks the inputs of the
 * spilled ones once, a page at a time. Spills and ends change the counts only behind that walk,
 * which will itself find the rest. A stored count would be one more write for each saga, and could
 * not be divided at a split.
 */
public final class RunningSagas {
  private static final int PAGE = 512;
  private static final Key FIRST = Key.of(Table.SAGA_INPUT.key());

  private final Rows rows;
  private final ResidentSagas resident;
  private final Map<String, long[]> counts = new HashMap<>();

  /** The first input that the walk has not passed, or null once it has ended. */
  private @Nullable Key next = FIRST;

  RunningSagas(Rows rows, ResidentSagas resident) {
    this.rows = rows;
    this.resident = resident;
  }

  /**
   * As {@link Rows#page} for {@link Table#SAGA} or {@link Table#SAGA_INPUT}, with the keys that
   * resident sagas would have there. So a saga keeps its place in a listing when it spills.
   */
  public KeyPage page(Key from, Key to, int limit) {
    KeyPage stored = rows.page(from, to, limit);
    Key end = requireNonNullElse(stored.next(), to);
    Table table = from.bytes()[0] == Table.SAGA.id() ? Table.SAGA : Table.SAGA_INPUT;
    long first = placeOf(from);
    long last = placeOf(end);
    TreeSet<Key> keys = new TreeSet<>(stored.keys());
    resident.forEach(
        saga -> {
          long place = (long) table.id() << Integer.SIZE | saga.address.hash();
          if (place >= first && place <= last) {
            Key key = Key.of(table.key(saga.address));
            if (key.compareTo(from) >= 0 && key.compareTo(end) < 0) {
              keys.add(key);
            }
          }
        });
    List<Key> page = keys.stream().limit(limit).toList();
    return new KeyPage(page, keys.size() > limit ? page.getLast().next() : stored.next());
  }

  /** A key's table and hash, as a number that sorts like them. */
  private static long placeOf(Key key) {
    return Bytes.getLong(Arrays.copyOf(key.bytes(), Long.BYTES), 0)
        >>> (Byte.SIZE * (Long.BYTES - Table.OWNER_AT));
  }

  public boolean isCounting() {
    return next != null;
  }

  public void countPage() {
    if (next != null) {
      KeyPage page = rows.page(next, FIRST.endOfPrefix(), PAGE);
      page.keys().forEach(input -> add(Address.read(input.from(Table.OWNER_AT)), 1));
      next = page.next();
    }
  }

  /** Empty while it {@link #isCounting}. */
  public Map<String, Long> byType() {
    Map<String, Long> known = new HashMap<>();
    if (next == null) {
      counts.forEach((type, count) -> known.put(type, count[0]));
      resident.forEach(saga -> known.merge(saga.address.type(), 1L, Long::sum));
    }
    return known;
  }

  /** The input with that key has been added, if {@code change} is 1, or removed, if it is -1. */
  void changed(Address saga, Key input, int change) {
    if (next == null || input.compareTo(next) < 0) {
      add(saga, change);
    }
  }

  private void add(Address saga, int change) {
    counts.computeIfAbsent(saga.type(), type -> new long[1])[0] += change;
  }
}
