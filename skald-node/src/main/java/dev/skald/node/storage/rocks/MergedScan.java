package dev.skald.node.storage.rocks;

import dev.skald.core.port.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Scans a range of several column families as one. For a key in several, the first added wins. */
final class MergedScan implements AutoCloseable {
  /**
   * An iterator and the key that it is at, which has a row unless it has paused among tombstones.
   */
  private record Head(byte[] key, boolean hasRow, int rank, RocksIterator rows) {}

  private final byte[] from;
  private final Slice bound;
  private final ReadOptions options;
  private final List<RocksIterator> iterators = new ArrayList<>();
  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(
          Comparator.comparing(Head::key, Arrays::compareUnsigned)
              .thenComparing(Head::hasRow)
              .thenComparingInt(Head::rank));

  MergedScan(byte[] from, byte[] to) {
    this.from = from;
    bound = new Slice(to);
    options = Tombstones.pausing(new ReadOptions()).setIterateUpperBound(bound).setFillCache(false);
  }

  /** The scan sees the family as it is now. */
  void add(Family family) throws RocksDBException {
    RocksIterator rows = family.rocks.newIterator(family.handle, options);
    iterators.add(rows);
    rows.seek(from);
    queue(rows, iterators.size());
  }

  /** Says whether it got to the end. */
  boolean visit(Store.RowVisitor visitor) throws RocksDBException {
    byte[] last = null;
    while (!heads.isEmpty()) {
      Head head = heads.remove();
      if (!head.hasRow()) {
        if (!visitor.passedDeleted(head.key())) {
          return false;
        }
        head.rows().seek(head.key());
        queue(head.rows(), head.rank());
        continue;
      }
      if (!Arrays.equals(head.key(), last) && !visitor.visit(head.key(), head.rows().value())) {
        return false;
      }
      last = head.key();
      head.rows().next();
      queue(head.rows(), head.rank());
    }
    return true;
  }

  private void queue(RocksIterator rows, int rank) throws RocksDBException {
    byte[] key = rows.isValid() ? rows.key() : Tombstones.pausedAt(rows);
    if (key != null) {
      heads.add(new Head(key, rows.isValid(), rank, rows));
    }
  }

  @Override
  public void close() {
    iterators.forEach(RocksIterator::close);
    options.close();
    bound.close();
  }
}
