package dev.skald.core.state;

import dev.skald.core.port.Store;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed batches between two checkpoints. They stay packed until a row is looked up, so a
 * follower does nothing with them until the checkpoint, and does that off the loop.
 */
final class Generation {
  private final int expectedRows;
  private final List<byte[]> packed = new ArrayList<>();
  private @Nullable ChangeIndex index;
  private long bytes;

  Generation(int expectedRows) {
    this.expectedRows = expectedRows;
  }

  void add(byte[] batch, int changesLength) {
    packed.add(batch);
    bytes += changesLength + 64L;
  }

  /** The memory that its batches hold once unpacked, roughly. */
  long bytes() {
    return bytes;
  }

  /** A guess at the size of the next generation's index. */
  int rows() {
    return index == null ? 0 : index.rows();
  }

  ChangeIndex index() {
    if (index == null) {
      index = new ChangeIndex(expectedRows);
    }
    if (!packed.isEmpty()) {
      addAll(index, packed);
      packed.clear();
    }
    return index;
  }

  /** What a checkpoint must save. Nothing may be added afterwards. */
  Store.Changes changes() {
    if (index != null) {
      return index()::forEachInKeyOrder;
    }
    List<byte[]> batches = List.copyOf(packed);
    int rows = (int) (bytes / 1024);
    return visitor -> addAll(new ChangeIndex(rows), batches).forEachInKeyOrder(visitor);
  }

  private static ChangeIndex addAll(ChangeIndex index, List<byte[]> batches) {
    batches.forEach(batch -> index.add(BatchFormat.unpack(batch)));
    return index;
  }
}
