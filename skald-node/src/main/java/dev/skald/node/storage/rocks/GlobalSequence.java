package dev.skald.node.storage.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.TableProperties;

/**
 * Checks the only bytes of a table that no checksum covers. An ingested table has a property for
 * its global sequence number, which RocksDB may overwrite in place and so leaves out of the
 * checksum. Skald's tables always have zero there, and with any other value a store does not open.
 */
final class GlobalSequence {
  private static final String PROPERTY = "rocksdb.external_sst_file.global_seqno";

  /** A property is stored without the prefix that it shares with the one before it. */
  private static final String STORED_NAME = "global_seqno";

  private static final String ZERO = "\0".repeat(Long.BYTES);

  /** The properties end a table, but for a short list of blocks and the footer. */
  private static final int TAIL_BYTES = 4096;

  private GlobalSequence() {}

  /** Java's {@code properties} end each value at its first zero byte, so this reads the file. */
  static void requireZero(Path table, TableProperties properties) throws RocksDBException {
    if (!properties.getUserCollectedProperties().containsKey(PROPERTY)) {
      return;
    }
    String tail = tailOf(table);
    if (!tail.startsWith(ZERO, tail.lastIndexOf(STORED_NAME) + STORED_NAME.length())) {
      throw failure(Status.Code.Corruption, "bad global sequence number in " + table);
    }
  }

  private static String tailOf(Path table) throws RocksDBException {
    try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(TAIL_BYTES, file.length())];
      file.seek(file.length() - tail.length);
      file.readFully(tail);
      return new String(tail, ISO_8859_1);
    } catch (IOException e) {
      throw failure(Status.Code.IOError, e.toString());
    }
  }

  private static RocksDBException failure(Status.Code code, String message) {
    return new RocksDBException(message, new Status(code, Status.SubCode.None, message));
  }
}
