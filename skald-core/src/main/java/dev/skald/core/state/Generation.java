package dev.skald.core.state;

import dev.skald.core.port.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The committed batches between two checkpoints. They stay packed until a row is looked up, so a
 * follower indexes none of them until the checkpoint, and does that off the loop.
 */
final class Generation {
  /** A batch, from {@code from} up to {@code to}. */
  private record Packed(byte[] bytes, int from, int to) {}

  private final int expectedRows;
  private final long expectedBytes;
  private final List<Packed> packed = new ArrayList<>();

  /**
   * The packed batches' changes to {@link Table#BACKUP}. A follower reads that table, and indexing
   * a whole generation for it would hold up the loop.
   */
  private final Map<Key, ChangeIndex.Change> packedBackupRows = new HashMap<>();

  private final Slabs packedSpace;
  private @Nullable ChangeIndex index;
  private long bytes;
  private long packedBytes;

  /**
   * Whether a row has been looked up since the last batch came, as it has if this replica leads.
   */
  private boolean inUse;

  Generation() {
    this(0, 0, 0);
  }

  private Generation(int expectedRows, long expectedBytes, long expectedPackedBytes) {
    this.expectedRows = expectedRows;
    this.expectedBytes = expectedBytes;
    packedSpace = new Slabs(expectedPackedBytes);
  }

  /** An empty generation, sized like this one. */
  Generation next() {
    return new Generation(index == null ? 0 : index.rows(), bytes, packedBytes);
  }

  void add(byte[] batch, int changesLength) {
    bytes += changesLength + 64L;
    if (inUse) {
      index().add(batch, 0, batch.length);
      inUse = false;
    } else {
      int at = packedSpace.claim(batch.length);
      byte[] slab = packedSpace.get(packedSpace.last());
      System.arraycopy(batch, 0, slab, at, batch.length);
      packed.add(new Packed(slab, at, at + batch.length));
      packedBytes += batch.length;
      BatchFormat.forEachIn(
          batch, Table.BACKUP, change -> packedBackupRows.put(change.key(), change));
    }
  }

  /** The memory that its batches hold once unpacked, roughly. */
  long bytes() {
    return bytes;
  }

  /** The row's latest change, if this generation has one. */
  ChangeIndex.@Nullable Change find(Key key) {
    if (key.table() != Table.BACKUP.id()) {
      return index().find(key);
    }
    ChangeIndex.Change change = packedBackupRows.get(key);
    return change != null || index == null ? change : index.find(key);
  }

  ChangeIndex index() {
    inUse = true;
    if (index == null) {
      index = new ChangeIndex(expectedRows, expectedBytes);
    }
    if (!packed.isEmpty()) {
      for (Packed batch : packed) {
        index.add(batch.bytes(), batch.from(), batch.to());
      }
      packed.clear();
      packedBackupRows.clear();
    }
    return index;
  }

  /** What a checkpoint must save. Nothing may be added afterwards. */
  Store.Changes changes() {
    if (index != null) {
      return index()::forEachInKeyOrder;
    }
    List<Packed> batches = List.copyOf(packed);
    long size = bytes;
    return visitor -> {
      ChangeIndex folded = new ChangeIndex((int) (size / 2048), size);
      for (Packed batch : batches) {
        folded.add(batch.bytes(), batch.from(), batch.to());
        visitor.breathe();
      }
      folded.forEachInKeyOrder(visitor);
    };
  }
}
