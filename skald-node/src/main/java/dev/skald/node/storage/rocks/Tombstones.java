package dev.skald.node.storage.rocks;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/**
 * Makes an iterator pause among deleted rows. It would otherwise step over any number in one call,
 * and a much-used queue leaves millions.
 */
final class Tombstones {
  private static final int MOST_AT_ONCE = 256;

  private Tombstones() {}

  static ReadOptions pausing(ReadOptions options) {
    return options.setMaxSkippableInternalKeys(MOST_AT_ONCE);
  }

  /** For an iterator that is at no row: the key to seek in order to go on, or null at the end. */
  static byte @Nullable [] pausedAt(RocksIterator iterator) throws RocksDBException {
    try {
      iterator.status();
      return null;
    } catch (RocksDBException e) {
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
        throw e;
      }
      // Java has no call for the property rocksdb.iterator.internal-key. key() reads the same
      // field, though RocksDB promises that only of a valid iterator. DeletedRowsTest pins it.
      return iterator.key();
    }
  }
}
