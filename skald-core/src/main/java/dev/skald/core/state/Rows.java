package dev.skald.core.state;

import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of a shard, which runs ahead of the commit. A row that it has changed stays a
 * live object until its batch commits, so whoever changes what {@link #get} gave must {@link #put}
 * it.
 */
public final class Rows {
  /** As many rows as the store reads together. */
  public static final int READ_AHEAD = 32;

  /** What a change costs beyond its key and its row's own weight, roughly. */
  private static final int CHANGE_WEIGHT = 24;

  private static final int PAGE = 16_384;

  private static final class Slot {
    final Key key;
    final boolean inserted;
    @Nullable Row row;
    int weight;

    Slot(Key key, boolean inserted) {
      this.key = key;
      this.inserted = inserted;
    }
  }

  private final CommittedState committed;

  private final Output batchBuffer = new Output(1024);
  private final Output rowBuffer = new Output(256);
  private Map<Key, Slot> open = new LinkedHashMap<>();
  private Map<Key, Slot> sealed = Map.of();
  private long batch;
  private long seals = 1;
  private long weight;
  private @Nullable Predicate<Key> foreign;

  public Rows(CommittedState committed) {
    this.committed = committed;
    batch = committed.batches() + 1;
  }

  /** The open batch's number. */
  public long batch() {
    return batch;
  }

  /** Changes whenever a batch is sealed. {@link #batch} counts only those that are logged. */
  public long seals() {
    return seals;
  }

  /** Closes an open batch that has no changes. It is not logged, so the next one has its number. */
  public void sealUnchanged() {
    seals++;
  }

  /** Roughly the bytes of the open batch, or 0 if it is empty. */
  public long weight() {
    return weight;
  }

  @SuppressWarnings("unchecked") // Each table holds one class of row.
  public <T extends Row> @Nullable T get(Key key, Function<Input, T> reader) {
    Slot slot = uncommitted(key);
    if (slot != null) {
      return (T) slot.row;
    }
    Input stored = committed.get(key);
    try {
      return stored == null ? null : reader.apply(stored);
    } catch (MalformedException unreadable) {
      // This must not pass for a bad frame, which its sender would repeat for ever.
      throw new IllegalStateException("A row can't be read: " + hex(key), unreadable);
    }
  }

  private @Nullable Slot uncommitted(Key key) {
    Slot slot = open.get(key);
    return slot != null ? slot : sealed.get(key);
  }

  /** Makes it quicker to {@link #get} these rows of one table soon. */
  public void readAhead(List<Key> keys) {
    committed.readAhead(keys);
  }

  /** A row that other rows say is there. */
  public <T extends Row> T require(Key key, Function<Input, T> reader) {
    T row = get(key, reader);
    if (row == null) {
      throw new IllegalStateException("A row is missing: " + hex(key));
    }
    return row;
  }

  private static String hex(Key key) {
    return HexFormat.of().formatHex(key.bytes());
  }

  public void put(Key key, Row row) {
    change(key, row, false);
  }

  /** Puts a row whose key is known not to exist. If it is deleted soon, the store never sees it. */
  public void insert(Key key, Row row) {
    change(key, row, true);
  }

  public void delete(Key key) {
    change(key, null, false);
  }

  private void change(Key key, @Nullable Row row, boolean inserted) {
    Slot slot = open.computeIfAbsent(key, absent -> new Slot(absent, inserted));
    int rowWeight = CHANGE_WEIGHT + key.bytes().length + (row == null ? 0 : row.weight());
    weight += rowWeight - slot.weight;
    slot.weight = rowWeight;
    slot.row = row;
  }

  /**
   * The first {@code limit} keys from {@code from} up to {@code to}, within one table. It looks at
   * every change since the last checkpoint, so it is no hot path's tool.
   */
  public List<Key> keys(Key from, Key to, int limit) {
    Predicate<Key> changed = key -> uncommitted(key) != null;
    return keys(from, to, limit, foreign == null ? changed : changed.or(foreign));
  }

  private List<Key> keys(Key from, Key to, int limit, Predicate<Key> hidden) {
    FirstKeys keys = new FirstKeys(from, to, limit);
    committed.collect(keys, hidden);
    for (Slot slot :
        Stream.concat(
                sealed.values().stream().filter(older -> !open.containsKey(older.key)),
                open.values().stream())
            .toList()) {
      if (slot.row != null && keys.wants(slot.key.bytes(), 0, slot.key.bytes().length)) {
        keys.offer(slot.key);
      }
    }
    return keys.toList();
  }

  /** The first {@code limit} keys that start with {@code prefix}. */
  public List<Key> keys(Output prefix, int limit) {
    Key from = Key.of(prefix);
    return keys(from, from.endOfPrefix(), limit);
  }

  /**
   * Keeps the rows of a split's other half out of {@link #keys}. Null means that there are none.
   */
  void hide(@Nullable Predicate<Key> foreign) {
    this.foreign = foreign;
  }

  /** As {@link #keys}, with those that it hides. */
  List<Key> allKeys(Key from, Key to, int limit) {
    return keys(from, to, limit, key -> uncommitted(key) != null);
  }

  /** Visits every key of a table, in order, a page at a time. */
  public void forEachKey(Table table, Consumer<Key> visitor) {
    Key from = Key.of(table.key());
    Key end = from.endOfPrefix();
    List<Key> page = keys(from, end, PAGE);
    page.forEach(visitor);
    while (page.size() == PAGE) {
      page = keys(page.getLast().next(), end, PAGE);
      page.forEach(visitor);
    }
  }

  /**
   * Closes the open batch, once the one before it has committed, and returns its log entry. {@code
   * time} has certainly passed.
   */
  public byte[] seal(long time) {
    Output out = batchBuffer.clear();
    for (Slot slot : open.values()) {
      if (slot.row != null) {
        slot.row.writeTo(rowBuffer.clear());
        out.u8(slot.inserted ? BatchFormat.INSERT : BatchFormat.PUT).bytes(slot.key.bytes());
        out.varint(rowBuffer.size()).raw(rowBuffer.array(), 0, rowBuffer.size());
      } else if (!slot.inserted) {
        out.u8(BatchFormat.DELETE).bytes(slot.key.bytes());
      }
    }
    seals++;
    sealed = open;
    open = LinkedHashMap.newLinkedHashMap(2 * open.size());
    weight = 0;
    return BatchFormat.pack(new BatchFormat.Header(batch++, time), out, rowBuffer);
  }

  /** The sealed batch is now in the committed state. */
  public void committed() {
    sealed = Map.of();
  }
}
