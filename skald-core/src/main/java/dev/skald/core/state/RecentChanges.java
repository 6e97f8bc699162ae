package dev.skald.core.state;

import dev.skald.core.port.Store;
import dev.skald.model.wire.Input;
import org.jspecify.annotations.Nullable;

/**
 * Changes that wait for a checkpoint. They are indexed only once a row is looked up, so a follower
 * indexes none on its loop.
 */
final class RecentChanges {
  private final int expectedRows;
  private final Slabs slabs;
  private @Nullable ChangeIndex index;

  /** See {@link Slabs#Slabs} for {@code mostSpare}. */
  RecentChanges(int mostSpare) {
    this(0, 0, mostSpare);
  }

  private RecentChanges(int expectedRows, long expectedBytes, int mostSpare) {
    this.expectedRows = expectedRows;
    slabs = new Slabs(expectedBytes, mostSpare);
  }

  /** An empty one, sized like this. */
  RecentChanges next(int mostSpare) {
    return new RecentChanges(index == null ? 0 : index.rows(), slabs.bytes(), mostSpare);
  }

  void add(Input changes) {
    if (changes.remaining() > 0) {
      slabs.add(changes);
    }
  }

  void release() {
    slabs.release();
    if (index != null) {
      index.release();
    }
  }

  long heapBytes() {
    return slabs.heapBytes() + (index == null ? 0 : index.heapBytes());
  }

  ChangeIndex.@Nullable Change find(Key key) {
    return slabs.bytes() == 0 ? null : index().find(key);
  }

  ChangeIndex index() {
    if (index == null) {
      index = new ChangeIndex(slabs, expectedRows);
    }
    index.catchUp(() -> {});
    return index;
  }

  /** Each key's latest change. Nothing may be added afterwards. */
  Store.Changes folded() {
    if (index != null) {
      return index()::forEachInKeyOrder;
    }
    return visitor -> {
      ChangeIndex folded = new ChangeIndex(slabs, (int) (slabs.bytes() / 256));
      folded.catchUp(visitor::breathe);
      folded.forEachInKeyOrder(visitor);
    };
  }

  /** Gives every change, oldest first. Safe on any thread, once nothing more is added. */
  void forEach(Store.ChangeVisitor visitor) {
    for (int i = 0; i < slabs.count(); i++) {
      byte[] slab = slabs.get(i);
      for (int at = 0, end = slabs.length(i); at < end; ) {
        ChangeIndex.Change change = ChangeIndex.Change.at(slab, at);
        change.giveTo(visitor);
        at = change.end();
      }
    }
  }
}
