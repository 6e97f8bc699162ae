package dev.skald.node.storage;

import dev.skald.core.port.Store;
import dev.skald.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDBException;

/**
 * Finds expired rows in one table, a stretch at each checkpoint. Keys are in hash order, so each
 * stretch is a fair sample: the next is longer if much of this one had expired, and shorter if not.
 */
final class RowSweeper {
  private static final int FEWEST_ROWS = 128;
  private static final int MOST_ROWS = 1 << 17;

  private final byte[] start;
  private final byte[] end;
  private byte[] cursor;
  private int budget = FEWEST_ROWS;
  private int visited;

  RowSweeper(int table) {
    start = new byte[] {(byte) table};
    end = new byte[] {(byte) (table + 1)};
    cursor = start;
  }

  /** Gives, in order, the keys in the next stretch that expired before {@code time}. */
  List<byte[]> sweep(Database database, long time) throws RocksDBException {
    List<byte[]> expired = new ArrayList<>();
    visited = 0;
    Store.RowVisitor visitor =
        (key, value) -> {
          if (visited == budget) {
            cursor = key;
            return false;
          }
          visited++;
          if (value.length >= 8 && Bytes.getLong(value, 0) < time) {
            expired.add(key);
          }
          return true;
        };
    if (database.scan(database.rows, cursor, end, false, visitor)) {
      cursor = start;
    }
    if (visited > 0) {
      // Steady when a third has expired. Growth is quick, and shrinking slow enough to be stable.
      double factor = Math.clamp(3.0 * expired.size() / visited, 0.75, 2);
      long next = factor > 1 && visited < budget ? budget : (long) (budget * factor);
      budget = Math.clamp(next, FEWEST_ROWS, MOST_ROWS);
    }
    return expired;
  }
}
