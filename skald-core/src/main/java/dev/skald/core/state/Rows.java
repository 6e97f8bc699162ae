package dev.skald.core.state;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.port.Store;
import dev.skald.core.state.Slots.Slot;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of a shard, which runs ahead of the commit. A row that it has changed stays a
 * live object until its batch commits, or longer if it has {@link Row#keptBytes}. So whoever
 * changes what {@link #get} gave must {@link #put} it.
 */
public final class Rows {
  /** As many rows as the store reads together. */
  public static final int READ_AHEAD = 32;

  /** Says of a row that any batch may have left it. No batch has this number. */
  public static final long UNPROVEN = 0;

  /** The first format whose messages and batches say when what they remove was deleted. */
  public static final int DATED_REMOVALS_FORMAT = 5;

  /** The most that a change takes beyond its key and its row: an operation and two lengths. */
  private static final int CHANGE_WEIGHT = 8;

  /** The most heap for committed rows that stay objects. */
  private static final int MOST_KEPT_BYTES = 8 << 20;

  /** Once a batch has this much of images, any others wait for the next. */
  private static final int IMAGE_BYTES = 1 << 20;

  private static final int MOST_TO_EXPLORE = 64;

  private final CommittedState committed;
  private final IntSupplier format;
  private final Slots slots = new Slots();
  private final RowCache objects;
  private long cacheBytes;
  private final EmptyRanges emptyRanges = new EmptyRanges();

  /** The keys of uncommitted rows in order, for each table that has been scanned since a commit. */
  private final Map<Integer, NavigableSet<Key>> sorted = new HashMap<>();

  /** Ranges that somebody waits to scan, and that start with more tombstones than it could pass. */
  private final ArrayDeque<Ownership.Stretch> toExplore = new ArrayDeque<>();

  private final Output rowBuffer = new Output(256);
  private Recorder<?>[] recorders = {};
  private boolean forFollowers;
  private long earliestDeletion = BatchFormat.NO_DELETION;
  private List<Slot> open = new ArrayList<>();
  private List<Slot> sealed = new ArrayList<>();

  /** The open batch's changes that are encoded already. Those of {@link #toSeal} follow them. */
  private final Output encoded = new Output(256);

  private final List<Slot> toSeal = new ArrayList<>();

  /** By table, the last batch that has put a row. */
  private final long[] lastPuts = new long[256];

  private AppendedRows openAppended = new AppendedRows();
  private AppendedRows sealedAppended = new AppendedRows();
  private long batch;
  private long committedBatch;
  private long weight;
  private int heaviest;
  private long keptBytes;

  private @Nullable Ownership ownership;
  private @Nullable Predicate<Key> foreign;
  private @Nullable Consumer<Key> listener;

  /** For a store that no leader runs. A migration that is due stays due. */
  public Rows(CommittedState committed) {
    this(
        committed,
        committed.format() <= Format.unmigrated() ? Format::unmigrated : Format::oldestWritten);
  }

  /** {@code format} gives the format version that the cluster has agreed to write. */
  public Rows(CommittedState committed, IntSupplier format) {
    this(committed, format, 0);
  }

  /** A view that keeps about {@code cacheBytes} of objects and collections' entries. */
  public Rows(CommittedState committed, IntSupplier format, long cacheBytes) {
    this.cacheBytes = cacheBytes;
    objects = new RowCache(cacheBytes);
    this.format = format;
    this.committed = committed;
    committedBatch = committed.batches();
    batch = committedBatch + 1;
  }

  /**
   * The format version that the cluster has agreed to write. It never goes down: a node may have
   * lost the agreement with its disk, but the shard's last batch shows what had been agreed.
   */
  public int format() {
    return Math.max(format.getAsInt(), committed.format());
  }

  /** Whether the cluster has agreed on that format version, so that every node can read it. */
  public boolean writes(int version) {
    return format() >= version;
  }

  /** The format version of the last committed batch. */
  public int committedFormat() {
    return committed.format();
  }

  /** The open batch's number. */
  public long batch() {
    return batch;
  }

  /** Roughly the bytes of the open batch, or 0 if it is empty. */
  public long weight() {
    long all = weight + encoded.size() + openAppended.changes().size();
    for (Recorder<?> recorder : recorders) {
      all += recorder.weight();
    }
    return all;
  }

  /** The part of {@link #weight} that the heaviest row has. */
  public long heaviest() {
    return heaviest;
  }

  /** Rebuilds one kind of the committed resident work. Changes to it are not logged. */
  public <T extends Resident> T replay(Resident.Kind kind, Supplier<T> empty) {
    T work = empty.get();
    try {
      work.replayAll(streams().records(kind));
    } catch (MalformedException unreadable) {
      throw new UnreadableRowException(
          "The records of " + kind + " can't be read",
          Key.of(Table.META.key().u8(kind.ordinal())),
          unreadable);
    }
    return work;
  }

  /**
   * Rebuilds one kind of resident work, and logs its transitions in these batches from now on.
   *
   * @param leastBytes how many bytes of records are too few to be worth an image
   * @param checked whether to replay each batch, and have every replay compare itself with this
   */
  public <T extends Resident> Recorder<T> record(
      Resident.Kind kind, Supplier<T> empty, int leastBytes, boolean checked) {
    Recorder<T> recorder = new Recorder<>(this, kind, empty, leastBytes, checked);
    recorders = Arrays.copyOf(recorders, recorders.length + 1);
    recorders[recorders.length - 1] = recorder;
    return recorder;
  }

  RecordStreams streams() {
    return committed.streams();
  }

  public <T extends Row> @Nullable T get(Key key, Function<Input, T> reader) {
    return get(key, UNPROVEN, reader);
  }

  /** The same, given what {@link #readAhead} has said of the key, however long ago. */
  @SuppressWarnings("unchecked") // Each table holds one class of row.
  public <T extends Row> @Nullable T get(Key key, long absentBefore, Function<Input, T> reader) {
    boolean onlyIfOpen = absentBefore == batch;
    Input stored = key.table() == Store.APPENDED_TABLE ? openAppended.find(key) : null;
    if (stored == null && onlyIfOpen) {
      Slot slot = lastPuts[key.table()] == batch ? slots.find(key) : null;
      return slot == null ? null : (T) slot.row;
    }
    if (stored == null && (stored = sealedAppended(key)) == null) {
      Slot slot = slots.find(key);
      if (slot != null) {
        return (T) slot.row;
      }
      stored = isCacheable(key) ? throughCache(key) : committed.get(key);
    }
    try {
      return stored == null ? null : reader.apply(stored);
    } catch (MalformedException unreadable) {
      // This must not pass for a bad frame, which its sender would repeat for ever.
      throw new UnreadableRowException("A row can't be read", key, unreadable);
    }
  }

  public void resizeCache(long bytes) {
    if (bytes != cacheBytes) {
      cacheBytes = bytes;
      objects.resize(bytes);
    }
  }

  private @Nullable Input sealedAppended(Key key) {
    return key.table() == Store.APPENDED_TABLE ? sealedAppended.find(key) : null;
  }

  private static boolean isCacheable(Key key) {
    int table = key.table();
    return table == Table.OBJECT.id()
        || table == Table.COLLECTION.id()
        || table == Table.INDEX_POSTED.id();
  }

  private @Nullable Input throughCache(Key key) {
    Input value = objects.get(key);
    if (value == null && (value = committed.get(key)) != null) {
      objects.put(key, value.array(), value.position(), value.remaining());
    }
    return value;
  }

  private boolean isUncommitted(Key key) {
    Slot slot = slots.find(key);
    return slot != null && slot.batch > committedBatch;
  }

  /**
   * Looks up these rows of one table together, so that their reads overlap and {@link #get} is
   * quick. For each that no earlier batch has left, it may give the open batch's number, and for
   * the others it gives {@link #UNPROVEN}.
   */
  public long[] readAhead(List<Key> keys) {
    long[] absentBefore = new long[keys.size()];
    if (keys.isEmpty()) {
      return absentBefore;
    }
    boolean[] cached =
        isCacheable(keys.getFirst()) ? objects.containsEach(keys) : new boolean[keys.size()];
    boolean anyUncommitted = lastPuts[keys.getFirst().table()] > committedBatch;
    List<Key> rest = new ArrayList<>(keys.size());
    int[] places = new int[keys.size()];
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      if (!cached[i] && !(anyUncommitted && isUncommitted(key)) && sealedAppended(key) == null) {
        places[rest.size()] = i;
        rest.add(key);
      }
    }
    if (!rest.isEmpty()) {
      boolean[] absent = committed.readAhead(rest);
      for (int i = 0; i < absent.length; i++) {
        absentBefore[places[i]] = absent[i] ? batch : UNPROVEN;
      }
    }
    return absentBefore;
  }

  /** Draws cached objects' rows into the processor's cache, given the hash codes of their keys. */
  public void warmObjects(int[] hashes, int count) {
    objects.warm(hashes, count);
  }

  /** Whether reading the row means asking the store. */
  boolean onlyInStore(Key key) {
    return slots.find(key) == null
        && openAppended.find(key) == null
        && sealedAppended(key) == null
        && !(isCacheable(key) && objects.contains(key))
        && committed.onlyInStore(key);
  }

  Store store() {
    return committed.store();
  }

  /** A row that other rows say is there. */
  public <T extends Row> T require(Key key, Function<Input, T> reader) {
    T row = get(key, reader);
    if (row == null) {
      throw new UnreadableRowException("A row is missing", key, null);
    }
    return row;
  }

  public void put(Key key, Row row) {
    change(key, row, false, row.settled());
  }

  /** Puts a row whose key is known not to exist. If it is deleted soon, the store never sees it. */
  public void insert(Key key, Row row) {
    change(key, row, true, row.settled());
  }

  /**
   * Puts a row of {@link Table#CLIENT_KEY} that only {@link #get} need find, and no scan. Replicas
   * store such rows in blocks, at a fraction of the cost. Its key may be appended again, with an
   * expiry that is no sooner, but never put or deleted.
   */
  public void append(Key key, Row row) {
    if (key.table() != Store.APPENDED_TABLE) {
      throw new IllegalArgumentException("rows can't be appended to table " + key.table());
    }
    row.writeTo(rowBuffer.clear());
    openAppended.add(key, rowBuffer);
  }

  public void delete(Key key) {
    change(key, null, false, false);
  }

  /** Deletes a row that the open batch is unlikely to put again, as {@link Row#settled} does. */
  public void deleteSettled(Key key) {
    change(key, null, false, true);
  }

  /**
   * Tells every replica that the open batch removes what another shard deleted at that time. A
   * message of an earlier format has none, and gives 0.
   */
  public void removesLate(long deletedAt) {
    earliestDeletion = Math.min(earliestDeletion, deletedAt);
  }

  /** Has {@code listener}, or nobody, hear of each row that is put or deleted. */
  public void listen(@Nullable Consumer<Key> listener) {
    this.listener = listener;
  }

  public boolean hasListener() {
    return listener != null;
  }

  /** Tells the listener of a change, which may be to resident work that stands for that row. */
  public void announce(Key key) {
    if (listener != null) {
      listener.accept(key);
    }
  }

  private void change(Key key, @Nullable Row row, boolean inserted, boolean settled) {
    announce(key);
    Slot slot = slots.find(key);
    if (slot == null) {
      slot = slots.add(key);
    }
    boolean first = slot.batch != batch;
    if (first) {
      keptBytes -= slot.batch <= committedBatch ? slot.weight : 0;
      slot.batch = batch;
      slot.inserted = inserted;
      slot.weight = 0;
      open.add(slot);
      forFollowers |= key.table() == Table.BACKUP.id();
    }
    slot.row = row;
    if (first && settled) {
      write(slot, encoded);
      slot.inserted = false;
    } else {
      awaitSeal(slot);
    }
    if (row != null) {
      lastPuts[key.table()] = batch;
      emptyRanges.filled(key);
    }
    NavigableSet<Key> inOrder = sorted.isEmpty() ? null : sorted.get(key.table());
    if (inOrder != null && row != null) {
      inOrder.add(key);
    } else if (inOrder != null) {
      inOrder.remove(key);
    }
  }

  private void awaitSeal(Slot slot) {
    if (!slot.awaitsSeal) {
      slot.awaitsSeal = true;
      toSeal.add(slot);
    }
    Row row = slot.row;
    int rowWeight =
        CHANGE_WEIGHT + slot.key.bytes().length + (row == null ? 0 : row.encodedSize(rowBuffer));
    weight += rowWeight - slot.weight;
    slot.weight = rowWeight;
    heaviest = row instanceof Row.Growing ? heaviest : Math.max(heaviest, rowWeight);
  }

  /**
   * Up to {@code limit} of the first keys from {@code from} up to {@code to}, within one table. The
   * work that it does is bounded, whatever is stored or has been deleted.
   */
  public KeyPage page(Key from, Key to, int limit) {
    Ownership.Stretch own = clip(from, to);
    KeyPage page = pageOnce(emptyRanges.skip(own.from()), own.to(), limit);
    Key firstPossible = page.keys().isEmpty() ? page.next() : page.keys().getFirst();
    emptyRanges.add(own.from(), requireNonNullElse(firstPossible, own.to()));
    return page;
  }

  /** Has {@link #explore} find the first key of a range, so that a later {@link #page} is quick. */
  public void exploreLater(Key from, Key to) {
    if (toExplore.size() < MOST_TO_EXPLORE
        && toExplore.stream().noneMatch(range -> range.to().equals(to))) {
      toExplore.add(new Ownership.Stretch(from, to));
    }
  }

  public boolean anyToExplore() {
    return !toExplore.isEmpty();
  }

  public void explore() {
    Ownership.Stretch range = toExplore.remove();
    KeyPage page = page(range.from(), range.to(), 1);
    if (page.keys().isEmpty() && page.next() != null) {
      toExplore.add(new Ownership.Stretch(page.next(), range.to()));
    }
  }

  private Ownership.Stretch clip(Key from, Key to) {
    return ownership == null ? new Ownership.Stretch(from, to) : ownership.clip(from, to);
  }

  /**
   * The first {@code limit} keys of a range, however many pages that takes. Use it only where few
   * rows are ever stored.
   */
  public List<Key> keys(Key from, Key to, int limit) {
    List<Key> keys = new ArrayList<>();
    for (Key next = from; next != null && keys.size() < limit; ) {
      KeyPage page = page(next, to, limit - keys.size());
      keys.addAll(page.keys());
      next = page.next();
    }
    return keys;
  }

  /** As {@link #page}, for a caller that will not look at this range again. */
  public KeyPage pageOnce(Key from, Key to, int limit) {
    Predicate<Key> changed = this::isUncommitted;
    return scan(from, to, limit, foreign == null ? changed : changed.or(foreign));
  }

  private KeyPage scan(Key from, Key to, int limit, Predicate<Key> hidden) {
    if (from.compareTo(to) >= 0) {
      return KeyPage.END;
    }
    FirstKeys keys = new FirstKeys(from, to, limit);
    committed.collect(keys, hidden);
    if (lastPuts[from.table()] > committedBatch) {
      sorted.computeIfAbsent(from.table(), this::sortUncommitted).subSet(from, keys.to()).stream()
          .limit(limit)
          .forEach(keys::offer);
    }
    return keys.toPage();
  }

  private NavigableSet<Key> sortUncommitted(int table) {
    return Stream.concat(sealed.stream(), open.stream())
        .filter(slot -> slot.row != null && slot.key.table() == table)
        .map(slot -> slot.key)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The first {@code limit} keys that start with {@code prefix}. */
  public List<Key> keys(Output prefix, int limit) {
    Key from = Key.of(prefix);
    return keys(from, from.endOfPrefix(), limit);
  }

  /** Keeps scans out of the ranges that splits have given away, and that tombstones may fill. */
  void confineTo(Ownership ownership) {
    this.ownership = ownership;
  }

  /**
   * Keeps the rows of a split's other half out of {@link #page}. Null means that there are none.
   */
  void hide(@Nullable Predicate<Key> foreign) {
    this.foreign = foreign;
  }

  /** As {@link #page}, with the other half's rows. */
  KeyPage pageOfAll(Key from, Key to, int limit) {
    return scan(from, to, limit, this::isUncommitted);
  }

  /** Visits every key of a table that has only a few rows, in order. */
  public void forEachKey(Table table, Consumer<Key> visitor) {
    keys(table.key(), Integer.MAX_VALUE).forEach(visitor);
  }

  /**
   * Closes the open batch, once the one before it has committed, and returns its log entry. {@code
   * time} has certainly passed.
   */
  public byte[] seal(long time) {
    return seal(time, BatchDates.NONE);
  }

  /** The same for a batch that may have begun waits or keys. */
  public byte[] seal(long time, BatchDates dates) {
    BatchFormat.Header header = new BatchFormat.Header(format(), batch, time);
    byte[] entry =
        committed.batches.write(
            header,
            forFollowers,
            earliestDeletion,
            dates,
            this::writeChanges,
            openAppended.changes(),
            this::writeRecords);
    batch++;

    List<Slot> spare = sealed;
    sealed = open;
    open = spare;
    AppendedRows emptied = sealedAppended;
    sealedAppended = openAppended;
    openAppended = emptied;
    weight = 0;
    heaviest = 0;
    forFollowers = false;
    earliestDeletion = BatchFormat.NO_DELETION;
    return entry;
  }

  private void writeChanges(Output out) {
    out.raw(encoded.array(), 0, encoded.size());
    for (int i = 0; i < toSeal.size(); i++) {
      toSeal.get(i).awaitsSeal = false;
      write(toSeal.get(i), out);
    }
    toSeal.clear();
    encoded.release();
    rowBuffer.release();
  }

  private void writeRecords(Output out) {
    int images = 0;
    for (Recorder<?> recorder : recorders) {
      images += recorder.seal(out, images < IMAGE_BYTES);
    }
  }

  private void write(Slot slot, Output out) {
    boolean cacheable = isCacheable(slot.key);
    if (slot.row != null) {
      out.u8(slot.inserted ? BatchFormat.INSERT : BatchFormat.PUT).bytes(slot.key.bytes());
      if (slot.row instanceof Row.Growing growing) {
        Output bytes = growing.sealed(format(), rowBuffer.clear());
        out.varint(bytes.size()).raw(bytes.array(), 0, bytes.size());
        return;
      }
      slot.row.writeTo(rowBuffer.clear());
      out.varint(rowBuffer.size()).raw(rowBuffer.array(), 0, rowBuffer.size());
      if (cacheable) {
        objects.put(slot.key, rowBuffer.array(), 0, rowBuffer.size());
      }
    } else if (!slot.inserted) {
      out.u8(BatchFormat.DELETE).bytes(slot.key.bytes());
      if (cacheable) {
        objects.remove(slot.key);
      }
    }
  }

  /** The sealed batch is now in the committed state. */
  public void committed() {
    committedBatch = batch - 1;
    for (int i = 0; i < sealed.size(); i++) {
      Slot slot = sealed.get(i);
      if (slot.batch > committedBatch) {
        continue; // The open batch has changed it again.
      }
      slot.weight = slot.row == null ? 0 : slot.row.keptBytes();
      keptBytes += slot.weight;
      if (slot.weight == 0) {
        slots.remove(slot);
      }
    }
    sealed.clear();
    sealedAppended.clear();
    sorted.clear();
    if (keptBytes > MOST_KEPT_BYTES) {
      forgetKept();
    }
  }

  /** Roughly the heap of the committed rows that have stayed objects. */
  public long keptBytes() {
    return keptBytes;
  }

  public void forgetKept() {
    slots.retainIf(slot -> slot.batch > committedBatch);
    keptBytes = 0;
  }
}
