package dev.skald.core.state;

import dev.skald.core.port.Store;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The committed changes to rows between two checkpoints. */
final class Generation {
  /** Records of resident work are not kept here. They count only since a restart must read them. */
  private static final int RECORDS_DISCOUNT = 4;

  private final RecentChanges changes;
  private final RecentChanges appended;

  /** A follower reads this table, and indexing a whole generation for it would hold up the loop. */
  private final Map<Key, ChangeIndex.Change> backupRows = new HashMap<>();

  private long bytes;

  /** See {@link Slabs#Slabs} for {@code mostSpare}. */
  Generation(int mostSpare) {
    this(new RecentChanges(mostSpare), new RecentChanges(mostSpare / 2));
  }

  private Generation(RecentChanges changes, RecentChanges appended) {
    this.changes = changes;
    this.appended = appended;
  }

  /** An empty generation, sized like this one. */
  Generation next(int mostSpare) {
    return new Generation(changes.next(mostSpare), appended.next(mostSpare / 2));
  }

  void add(BatchFormat.Batch batch) {
    bytes += 64L + batch.changes().remaining() + batch.appended().remaining();
    bytes += batch.sections().remaining() / RECORDS_DISCOUNT;
    if (batch.forFollowers()) {
      batch.forEachIn(Table.BACKUP, change -> backupRows.put(change.key(), change));
    }
    changes.add(batch.changes());
    appended.add(batch.appended());
  }

  /** The store has all of it, and it will not be read again. */
  void release() {
    changes.release();
    appended.release();
  }

  /** The size of its changes, roughly. */
  long bytes() {
    return bytes;
  }

  /** The heap that a checkpoint of it would free. */
  long heapBytes() {
    return bytes == 0 ? 0 : changes.heapBytes() + appended.heapBytes();
  }

  /** The row's latest change, if this generation has one. */
  ChangeIndex.@Nullable Change find(Key key) {
    if (key.table() == Table.BACKUP.id()) {
      return backupRows.get(key);
    }
    ChangeIndex.Change change = key.table() == Store.APPENDED_TABLE ? appended.find(key) : null;
    return change != null ? change : changes.find(key);
  }

  /** Makes it quicker to {@link #find} the keys with these hash codes. */
  void warm(boolean areAppended, int[] hashes) {
    (areAppended ? appended : changes).index().warm(hashes);
  }

  /** It lacks the appended rows. */
  ChangeIndex index() {
    return changes.index();
  }

  /** What a checkpoint must save, after {@code first}. Nothing may be added afterwards. */
  Store.Changes changesAfter(Store.Changes first) {
    Store.Changes folded = changes.folded();
    return new Store.Changes() {
      @Override
      public void forEachInKeyOrder(Store.ChangeVisitor visitor) {
        first.forEachInKeyOrder(visitor);
        folded.forEachInKeyOrder(visitor);
      }

      @Override
      public void forEachAppended(Store.ChangeVisitor visitor) {
        appended.forEach(visitor);
      }
    };
  }
}
