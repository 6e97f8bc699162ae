package dev.skald.core.state;

import dev.skald.core.port.Store;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The committed changes to rows between two checkpoints. They are indexed only once a row is looked
 * up, so a follower indexes none until the checkpoint, and does that off the loop.
 */
final class Generation {
  /** Records of resident work are not kept here. They count only since a restart must read them. */
  private static final int RECORDS_DISCOUNT = 4;

  private final int expectedRows;
  private final Slabs slabs;

  /** A follower reads this table, and indexing a whole generation for it would hold up the loop. */
  private final Map<Key, ChangeIndex.Change> backupRows = new HashMap<>();

  private @Nullable ChangeIndex index;
  private long bytes;

  /** See {@link Slabs#Slabs} for {@code mostSpare}. */
  Generation(int mostSpare) {
    this(0, 0, mostSpare);
  }

  private Generation(int expectedRows, long expectedBytes, int mostSpare) {
    this.expectedRows = expectedRows;
    slabs = new Slabs(expectedBytes, mostSpare);
  }

  /** An empty generation, sized like this one. */
  Generation next(int mostSpare) {
    return new Generation(index == null ? 0 : index.rows(), slabs.bytes(), mostSpare);
  }

  void add(BatchFormat.Batch batch) {
    bytes += 64L + batch.changes().remaining() + batch.sections().remaining() / RECORDS_DISCOUNT;
    if (batch.forFollowers()) {
      batch.forEachIn(Table.BACKUP, change -> backupRows.put(change.key(), change));
    }
    slabs.add(batch.changes());
  }

  /** The store has all of it, and it will not be read again. */
  void release() {
    slabs.release();
    if (index != null) {
      index.release();
    }
  }

  /** The size of its changes, roughly. */
  long bytes() {
    return bytes;
  }

  /** The heap that a checkpoint of it would free. */
  long heapBytes() {
    return bytes == 0 ? 0 : slabs.heapBytes() + (index == null ? 0 : index.heapBytes());
  }

  /** The row's latest change, if this generation has one. */
  ChangeIndex.@Nullable Change find(Key key) {
    return key.table() == Table.BACKUP.id() ? backupRows.get(key) : index().find(key);
  }

  ChangeIndex index() {
    if (index == null) {
      index = new ChangeIndex(slabs, expectedRows);
    }
    index.catchUp(() -> {});
    return index;
  }

  /** What a checkpoint must save. Nothing may be added afterwards. */
  Store.Changes changes() {
    if (index != null) {
      return index()::forEachInKeyOrder;
    }
    return visitor -> {
      ChangeIndex folded = new ChangeIndex(slabs, (int) (slabs.bytes() / 256));
      folded.catchUp(visitor::breathe);
      folded.forEachInKeyOrder(visitor);
    };
  }
}
