package dev.skald.node.storage.rocks;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.skald.core.port.Store;
import dev.skald.model.wire.Output;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * One store's key filters. They outlive its {@link Database}, which is opened again from time to
 * time, since learning the stored keys takes long. A {@link FilterFile} lets them outlive the
 * process.
 */
public final class KeyFilters {
  /** The number of {@link #lasting}. That of a window's filter is the window's start. */
  static final long LASTING = -1;

  private static final int KEYS_LEARNED_AT_ONCE = 64 << 10;
  private static final int APPENDED_KEYS_LEARNED_AT_ONCE = 1 << 20;
  private static final byte[] START = {};
  private static final byte[] END = {Database.OWN_TABLE};
  private static final byte[] UNFILTERED = {Store.LAST_EXPIRING_TABLE};

  /** Covers the default family, but for the tables whose rows expire. */
  final KeyFilter lasting;

  /** Covers the rows of those tables that have no expiry yet, such as running sagas. */
  final KeyFilter undated;

  private final FilterMemory memory;
  private final NavigableMap<Long, KeyFilter> windows = new TreeMap<>();

  /** Null until the filters have been loaded from it. */
  private volatile @Nullable FilterFile file;

  /** Whether {@link #lasting} must be rid of deleted keys before it is next saved. */
  private volatile boolean stale;

  public KeyFilters(FilterMemory memory) {
    this.memory = memory;
    lasting = new KeyFilter(memory, () -> switchOffOneBefore(Long.MAX_VALUE));
    undated = new KeyFilter(memory, () -> switchOffOneBefore(Long.MAX_VALUE));
  }

  /** Filters that rule nothing out, for a database that is only being checked. */
  static KeyFilters none() {
    return new KeyFilters(new FilterMemory(0));
  }

  /** The filter of the window that starts then. */
  synchronized KeyFilter window(long start) {
    return windows.computeIfAbsent(
        start, unused -> new KeyFilter(memory, () -> switchOffOneBefore(start)));
  }

  synchronized void dropWindow(long start) {
    window(start).switchOff();
    windows.remove(start);
  }

  /** Must follow any replacement of the store's contents, and gives back all memory. */
  public synchronized void forget() {
    file = null;
    lasting.forget();
    undated.forget();
    windows.values().forEach(KeyFilter::switchOff);
    windows.clear();
  }

  /** Learns some more of the stored keys if need be, and starts again once most have gone. */
  public void refresh(Database database) throws IOException, RocksDBException {
    FilterFile saved = file(database);
    if (undated.keys() > 2 * undated.keysWhenLearned() + KEYS_LEARNED_AT_ONCE) {
      undated.forget();
    }
    learn(undated, database.rows, Database.FIRST_EXPIRING, Database.AFTER_EXPIRING);
    long rows = database.rows.estimatedRows();
    lasting.expect(rows);
    boolean mostlyGone =
        lasting.keys() > Math.max(8 * rows + KEYS_LEARNED_AT_ONCE, 2 * lasting.keysWhenLearned());
    if ((stale || mostlyGone) && lasting.cursor() == null) {
      lasting.renew();
      stale = false;
    }
    boolean busy = learn(lasting, database.rows, START, END);
    for (ExpiryWindow window : database.windows()) {
      if (!busy && window.filter().cursor() != null) {
        busy = learn(window);
      }
    }
    Map<Long, KeyFilter> all = byNumber(database);
    if (settled()
        && all.values().stream().mapToLong(KeyFilter::keys).sum() > KEYS_LEARNED_AT_ONCE) {
      saved.saveIfDue(all, database.position().index());
    }
  }

  /** Takes the hashes of a checkpoint's keys, by their filters' numbers, before its rows go in. */
  public void add(Database database, Map<Long, Output> hashes, long index)
      throws IOException, RocksDBException {
    file(database).append(hashes, index);
    hashes.forEach(
        (number, added) ->
            (number == LASTING ? lasting : window(number)).addAll(added.array(), added.size()));
  }

  /** Deletes their file, which {@link #refresh} writes again. */
  public void unsave(Database database) throws IOException, RocksDBException {
    file(database).delete();
  }

  /** Takes every trace of the keys that have been deleted off the disk. */
  public void erase(Database database) throws IOException, RocksDBException {
    stale = true;
    unsave(database);
  }

  private FilterFile file(Database database) throws IOException, RocksDBException {
    FilterFile loaded = file;
    if (loaded == null) {
      loaded = new FilterFile(Path.of(database.rocks.getName()));
      loaded.load(byNumber(database), database.position().index());
      file = loaded;
    }
    return loaded;
  }

  private Map<Long, KeyFilter> byNumber(Database database) {
    Map<Long, KeyFilter> all = new TreeMap<>(Map.of(LASTING, lasting));
    database.windows().forEach(window -> all.put(window.span().start(), window.filter()));
    return all;
  }

  /** Whether every filter is complete or switched off. */
  public synchronized boolean settled() {
    return !stale
        && lasting.cursor() == null
        && undated.cursor() == null
        && windows.values().stream().allMatch(filter -> filter.cursor() == null);
  }

  /** Gives the filter the next page of keys, and says whether there are more. */
  private static boolean learn(KeyFilter filter, Family family, byte[] from, byte[] to)
      throws RocksDBException {
    byte[] cursor = filter.cursor();
    if (cursor == null) {
      return false;
    }
    filter.learnedUpTo(learnPage(filter, family, cursor.length == 0 ? from : cursor, to));
    return filter.cursor() != null;
  }

  /** The same for a window's filter, which goes through its sorted rows and then its blocks. */
  private static boolean learn(ExpiryWindow window) throws RocksDBException {
    KeyFilter filter = window.filter();
    filter.expect(window.family().estimatedRows() + window.blocks().keys());
    byte[] next = requireNonNull(filter.cursor());
    if (Arrays.compareUnsigned(next, UNFILTERED) < 0) {
      next =
          requireNonNullElse(learnPage(filter, window.family(), next, UNFILTERED), KeyBlocks.START);
    }
    if (Arrays.compareUnsigned(next, KeyBlocks.START) >= 0) {
      next = window.blocks().forEachHash(next, APPENDED_KEYS_LEARNED_AT_ONCE, filter::add);
    }
    filter.learnedUpTo(next);
    return next != null;
  }

  /** Returns where to go on, or null at the end. */
  private static byte @Nullable [] learnPage(
      KeyFilter filter, Family family, byte[] from, byte[] to) throws RocksDBException {
    byte[][] next = {null};
    int[] left = {KEYS_LEARNED_AT_ONCE};
    Store.RowVisitor learner =
        (key, value) -> {
          filter.add(KeyFilter.hash(key));
          next[0] = key;
          return --left[0] > 0;
        };
    return family.scan(from, to, false, learner) ? null : next[0];
  }

  /** The oldest window needs its filter least: it is one sorted run, and soon to be dropped. */
  private synchronized void switchOffOneBefore(long start) {
    for (Map.Entry<Long, KeyFilter> window : windows.headMap(start).entrySet()) {
      if (window.getValue().holdsMemory() && !window.getKey().equals(windows.lastKey())) {
        window.getValue().switchOff();
        return;
      }
    }
  }
}
