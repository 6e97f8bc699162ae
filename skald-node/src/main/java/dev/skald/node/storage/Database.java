package dev.skald.node.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/** One open RocksDB, with a column family for the journal and one for all other rows. */
final class Database implements AutoCloseable {
  /** The table of the store's own rows, which its user can't see. */
  static final byte OWN_TABLE = (byte) 0xFF;

  static final byte[] POSITION_KEY = {OWN_TABLE, 0};

  private static final byte[] JOURNAL_START = {Store.JOURNAL_TABLE};
  private static final byte[] JOURNAL_END = {Store.JOURNAL_TABLE + 1};
  private static final byte[] END = {OWN_TABLE};
  private static final int FORMAT = 1;
  private static final int MOST_UNMERGED_FILES = 48;

  enum Mode {
    CREATE,
    WRITE,
    READ
  }

  final RocksDB rocks;
  final ColumnFamilyHandle rows;
  final ColumnFamilyHandle journal;

  Database(Path folder, RocksSettings settings, Mode mode) throws RocksDBException {
    Manifest.requireReadable(folder);
    List<ColumnFamilyDescriptor> families =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, settings.rows),
            new ColumnFamilyDescriptor("journal".getBytes(US_ASCII), settings.journal));
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (DBOptions options = new DBOptions(settings.database)) {
      options.setCreateIfMissing(mode == Mode.CREATE);
      options.setCreateMissingColumnFamilies(mode == Mode.CREATE);
      rocks =
          mode == Mode.READ
              ? RocksDB.openReadOnly(options, folder.toString(), families, handles)
              : RocksDB.open(options, folder.toString(), families, handles);
    }
    rows = handles.get(0);
    journal = handles.get(1);
  }

  /** Whether a failure lies in the files, rather than in something that may pass. */
  static boolean isDamage(Exception failure) {
    return isMissingFile(failure)
        || (failure instanceof RocksDBException rocks
            && rocks.getStatus() != null
            && (rocks.getStatus().getCode() == Status.Code.Corruption
                || String.valueOf(rocks.getMessage()).contains("Column family not found")));
  }

  /** Whether RocksDB could not find a file, which need not be one of the database's own. */
  static boolean isMissingFile(Exception failure) {
    return failure instanceof RocksDBException rocks
        && rocks.getStatus() != null
        && (rocks.getStatus().getCode() == Status.Code.NotFound
            || String.valueOf(rocks.getMessage()).contains("No such file")
            || String.valueOf(rocks.getMessage()).contains("does not exist"));
  }

  static byte[] encode(Position position) {
    return new Output(16).u8(FORMAT).i32(position.term()).i64(position.index()).toBytes();
  }

  Position position() throws RocksDBException {
    byte[] value = rocks.get(rows, POSITION_KEY);
    if (value == null) {
      return Position.NONE;
    }
    Input in = new Input(value);
    int format = in.u8();
    if (format != FORMAT) {
      throw new StorageException(
          "The store %s has format %d, and this release reads format %d."
              .formatted(rocks.getName(), format, FORMAT));
    }
    return new Position(in.i32(), in.i64());
  }

  byte @Nullable [] get(byte[] key) throws RocksDBException {
    return rocks.get(key[0] == Store.JOURNAL_TABLE ? journal : rows, key);
  }

  /** Null stands for a row that is absent, but also for one that can't be read. */
  List<byte[]> getEach(List<byte[]> keys) throws RocksDBException {
    return rocks.multiGetAsList(keys);
  }

  /** Visits the user's rows. The journal's table lies between the others. */
  void scanAll(byte[] from, byte[] to, Store.RowVisitor visitor) throws RocksDBException {
    byte[] start = from;
    for (byte[] bound : new byte[][] {JOURNAL_START, JOURNAL_END, END}) {
      byte[] end = Arrays.compareUnsigned(to, bound) < 0 ? to : bound;
      if (Arrays.compareUnsigned(start, end) < 0) {
        if (!scan(Arrays.equals(bound, JOURNAL_END) ? journal : rows, start, end, true, visitor)) {
          return;
        }
        start = end;
      }
    }
  }

  /**
   * Visits one family's rows up to but not including {@code to}, and says whether it got there.
   *
   * @param cache whether the blocks read are worth keeping
   */
  boolean scan(
      ColumnFamilyHandle family, byte[] from, byte[] to, boolean cache, Store.RowVisitor visitor)
      throws RocksDBException {
    try (Slice bound = new Slice(to);
        ReadOptions options = new ReadOptions().setIterateUpperBound(bound).setFillCache(cache);
        RocksIterator iterator = rocks.newIterator(family, options)) {
      for (iterator.seek(from); iterator.isValid(); iterator.next()) {
        if (!visitor.visit(iterator.key(), iterator.value())) {
          return false;
        }
      }
      iterator.status();
      return true;
    }
  }

  long estimatedRows() throws RocksDBException {
    return rocks.getLongProperty(rows, "rocksdb.estimate-num-keys");
  }

  /** How many files a read of an old row may have to ask. */
  int sortedRuns() {
    return rocks.getColumnFamilyMetaData(rows).levels().stream()
        .mapToInt(
            level -> Math.min(level.files().size(), level.level() == 0 ? Integer.MAX_VALUE : 1))
        .sum();
  }

  /** Whether so many files wait for compaction that reads would become slow. */
  boolean isFarBehind() throws RocksDBException {
    int files = Integer.parseInt(rocks.getProperty(rows, "rocksdb.num-files-at-level0"));
    return files >= MOST_UNMERGED_FILES;
  }

  boolean compactionHasFailed() throws RocksDBException {
    return rocks.getLongProperty("rocksdb.background-errors") > 0;
  }

  @Override
  public void close() {
    rocks.close();
  }
}
