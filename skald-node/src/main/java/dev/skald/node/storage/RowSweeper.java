package dev.skald.node.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Finds expired rows in one table, a stretch at each checkpoint. Keys are in hash order, so each
 * stretch is a fair sample: the next is longer if much of this one had expired, and shorter if not.
 */
final class RowSweeper {
  private static final int FEWEST_ROWS = 128;
  private static final int MOST_ROWS = 1 << 17;

  private final byte[] start;
  private final byte[] end;
  private final ByteBuffer expiry = ByteBuffer.allocateDirect(8);
  private byte[] cursor;
  private int budget = FEWEST_ROWS;

  RowSweeper(int table) {
    start = new byte[] {(byte) table};
    end = new byte[] {(byte) (table + 1)};
    cursor = start;
  }

  /** Gives, in order, the keys in the next stretch that expired before {@code time}. */
  List<byte[]> sweep(Database database, long time) throws RocksDBException {
    List<byte[]> expired = new ArrayList<>();
    int visited = 0;
    // Database.scan would copy every key and value, and most rows need only eight bytes.
    try (Slice bound = new Slice(end);
        ReadOptions options = new ReadOptions().setIterateUpperBound(bound).setFillCache(false);
        RocksIterator rows = database.rocks.newIterator(database.rows, options)) {
      for (rows.seek(cursor); visited < budget && rows.isValid(); rows.next()) {
        visited++;
        if (rows.value(expiry.clear()) >= 8 && expiry.getLong(0) < time) {
          expired.add(rows.key());
        }
      }
      rows.status();
      cursor = rows.isValid() ? rows.key() : start;
    }
    if (visited > 0) {
      // Steady when half has expired. Growth is quick, and shrinking slow enough to be stable.
      double factor = Math.clamp(2.0 * expired.size() / visited, 0.75, 2);
      long next = factor > 1 && visited < budget ? budget : (long) (budget * factor);
      budget = Math.clamp(next, FEWEST_ROWS, MOST_ROWS);
    }
    return expired;
  }
}
