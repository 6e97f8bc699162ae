package dev.skald.core.state;

import dev.skald.core.port.Position;
import dev.skald.core.port.Settings;
import dev.skald.core.port.Store;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What every replica holds: the store, under the batches applied since its last checkpoint. */
public final class CommittedState {
  private static final Key META = Key.of(Table.META.key());

  // What one scan may read from the store, whether or not it finds the keys that it wants.
  private static final int MOST_SCANNED_ROWS = 4096;
  private static final int MOST_SCANNED_BYTES = 4 << 20;
  private static final int MOST_DELETED_STRETCHES = 64;

  final BatchFormat batches = new BatchFormat();
  private final Store store;
  private final RecordStreams streams;
  private final ReadAhead ahead = new ReadAhead();
  private final IntSupplier checkpointBytes;
  private Generation active;

  /** Those being saved, the newest first. Only a split makes it more than one. */
  private final List<Generation> checkpointing = new ArrayList<>();

  private BatchFormat.Header last;
  private BatchDates dates = BatchDates.NONE;
  private Position applied;
  private long checkpointed;
  private byte[] membership = Bytes.EMPTY;

  public CommittedState(Store store) {
    this(store, Settings.DEFAULT::checkpointBytes);
  }

  /** {@code checkpointBytes} gives about how much will be applied between two checkpoints. */
  public CommittedState(Store store, IntSupplier checkpointBytes) {
    this.checkpointBytes = checkpointBytes;
    active = new Generation(mostSpareBytes());
    this.store = store;
    applied = store.position();
    checkpointed = applied.index();
    byte[] meta = store.get(META.bytes());
    last = new BatchFormat.Header(Format.oldestWritten(), 0, 0);
    if (meta != null) {
      Input in = new Input(meta);
      last = BatchFormat.Header.read(in);
      dates = BatchDates.readIfNext(in);
      membership = in.raw(in.remaining());
    }
    streams = new RecordStreams(store);
  }

  /** Applies one of Raft's own entries, which is saved with each checkpoint until the next. */
  public void applyMembership(Position position, byte[] entry) {
    membership = entry;
    applied = position;
  }

  public byte[] membership() {
    return membership;
  }

  /** Applies the next log entry, which is a batch, a verdict on the last batch, or empty. */
  public void apply(Position position, byte[] batch) {
    if (BatchDates.Verdict.isIn(batch)) {
      dates = dates.after(BatchDates.Verdict.read(batch));
    } else if (batch.length > 0) {
      BatchFormat.Batch parts = batches.read(batch);
      BatchFormat.Header header = parts.header();
      if (header.number() != last.number() + 1) {
        throw new IllegalStateException(
            "Batch "
                + header.number()
                + " at "
                + position
                + " does not follow batch "
                + last.number());
      }
      last = header;
      dates = parts.dates();
      active.add(parts);
      boolean dated = header.format() >= Rows.DATED_REMOVALS_FORMAT;
      streams.add(parts.sections(), dated ? header.time() : Store.UNDATED);
      if (!dated) {
        store.removesLate(Store.UNDATED);
      } else if (parts.deletedAt() != BatchFormat.NO_DELETION) {
        store.removesLate(parts.deletedAt());
      }
      batches.release();
    }
    applied = position;
  }

  /** Throws MalformedException unless {@link #apply} can read all of this. */
  public static void check(byte[] batch) {
    if (BatchDates.Verdict.isIn(batch)) {
      BatchDates.Verdict.read(batch);
    } else if (batch.length > 0) {
      BatchFormat.check(batch);
    }
  }

  /** The keys of one table that a batch changes. */
  public static List<Key> keysIn(byte[] batch, Table table) {
    List<Key> keys = new ArrayList<>();
    if (batch.length > 0) {
      new BatchFormat().read(batch).forEachIn(table, change -> keys.add(change.key()));
    }
    return keys;
  }

  public long applied() {
    return applied.index();
  }

  public Position position() {
    return applied;
  }

  public long checkpointed() {
    return checkpointed;
  }

  /** The latest time that a committed batch knew to have passed. */
  public long time() {
    return last.time();
  }

  /** Those of the last batch, with any verdict on them. */
  public BatchDates dates() {
    return dates;
  }

  /** Work that has ended since this time still has its records here, until the next image. */
  public OptionalLong oldestRecord() {
    return streams.oldestRecord();
  }

  /** The version of the last batch. A new shard begins at the oldest that is written. */
  public int format() {
    return last.format();
  }

  /** The number of the last batch. */
  public long batches() {
    return last.number();
  }

  /** The memory held by batches that no checkpoint has begun to save. */
  public long unsavedBytes() {
    return active.bytes();
  }

  /** The heap held by all the batches that the store does not have yet. */
  public long heapBytes() {
    long bytes = active.heapBytes();
    for (int i = 0; i < checkpointing.size(); i++) {
      bytes += checkpointing.get(i).heapBytes();
    }
    return bytes;
  }

  private int mostSpareBytes() {
    return checkpointBytes.getAsInt() / 2;
  }

  boolean saving() {
    return !checkpointing.isEmpty();
  }

  /** Starts a checkpoint, and says so, unless one is under way or nothing is new. */
  public boolean checkpoint(LongConsumer done) {
    return checkpointing.isEmpty() && checkpointNow(done);
  }

  /** As {@link #checkpoint}, but queues behind any that is under way. */
  public boolean checkpointNow(LongConsumer done) {
    if (checkpointed == applied.index()) {
      return false;
    }
    Generation saving = active;
    Position position = applied;
    byte[] meta = dates.writeTo(last.writeTo(Table.META.key())).raw(membership).toBytes();
    Store.Changes resident = streams.takeChanges();
    Store.Changes changes =
        saving.changesAfter(
            visitor -> {
              visitor.visit(meta, 0, 1, 1, meta.length - 1);
              resident.forEachInKeyOrder(visitor);
            });
    checkpointing.addFirst(saving);
    active = saving.next(mostSpareBytes());
    store.checkpoint(
        changes,
        position,
        last.time(),
        () -> {
          checkpointing.remove(saving);
          saving.release();
          ahead.clear();
          checkpointed = position.index();
          done.accept(checkpointed);
        });
    return true;
  }

  public boolean contains(Key key) {
    return get(key) != null;
  }

  @Nullable Input get(Key key) {
    ChangeIndex.Change change = recent(key);
    if (change != null) {
      return change.value();
    }
    byte[] stored = ahead.read(key, store);
    return stored == null ? null : new Input(stored);
  }

  RecordStreams streams() {
    return streams;
  }

  Store store() {
    return store;
  }

  /** Whether reading the row means asking the store. */
  boolean onlyInStore(Key key) {
    return recent(key) == null;
  }

  /**
   * Looks up keys of one table together, and says which surely have no row. It reads the store's
   * rows of the others, unless they were appended.
   */
  boolean[] readAhead(List<Key> keys) {
    byte[][] bytes = new byte[keys.size()][];
    int[] hashes = new int[keys.size()];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = keys.get(i).bytes();
      hashes[i] = keys.get(i).hashCode();
    }
    boolean appended = keys.getFirst().table() == Store.APPENDED_TABLE;
    active.warm(appended, hashes);
    for (int i = 0; i < checkpointing.size(); i++) {
      checkpointing.get(i).warm(appended, hashes);
    }
    boolean[] absent = store.rulesOut(bytes);
    List<Key> stored = new ArrayList<>();
    for (int i = 0; i < bytes.length; i++) {
      if (recent(keys.get(i)) != null) {
        absent[i] = false;
      } else if (!absent[i] && !appended) {
        stored.add(keys.get(i));
      }
    }
    if (!stored.isEmpty()) {
      store.getEach(
          stored.stream().map(Key::bytes).toList(),
          (index, value) -> ahead.keep(stored.get(index), value));
    }
    return absent;
  }

  /** Offers the keys of a range, within one table, that {@code hidden} does not claim. */
  void collect(FirstKeys keys, Predicate<Key> hidden) {

    store.scan(keys.from().bytes(), keys.to().bytes(), new Collector(keys, hidden));
    active.index().collect(keys, hidden);
    Predicate<Key> superseded = hidden.or(key -> active.index().find(key) != null);
    for (Generation saving : checkpointing) {
      saving.index().collect(keys, superseded);
      superseded = superseded.or(key -> saving.index().find(key) != null);
    }
  }

  /** Offers the store's keys, until it has enough or has read too much. */
  private final class Collector implements Store.RowVisitor {
    private final FirstKeys keys;
    private final Predicate<Key> hidden;
    private int rowsRead;
    private long bytesRead;
    private int deletedStretches;

    Collector(FirstKeys keys, Predicate<Key> hidden) {
      this.keys = keys;
      this.hidden = hidden;
    }

    @Override
    public boolean visit(byte[] bytes, byte[] value) {
      Key key = new Key(bytes);
      if (recent(key) == null) {
        ahead.keep(key, value); // Only its value may tell whether it is hidden.
        if (!hidden.test(key)) {
          keys.offer(key);
        }
      }
      bytesRead += value.length;
      if (++rowsRead == MOST_SCANNED_ROWS || bytesRead >= MOST_SCANNED_BYTES) {
        keys.cutAt(key.next());
        return false;
      }
      return !keys.full();
    }

    @Override
    public boolean passedDeleted(byte[] reached) {
      if (++deletedStretches < MOST_DELETED_STRETCHES) {
        return true;
      }
      keys.cutAt(new Key(reached));
      return false;
    }
  }

  private ChangeIndex.@Nullable Change recent(Key key) {
    ChangeIndex.Change change = active.find(key);
    for (int i = 0; change == null && i < checkpointing.size(); i++) {
      change = checkpointing.get(i).find(key);
    }
    return change;
  }
}
