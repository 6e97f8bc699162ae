package dev.skald.node.storage.rocks;

import dev.skald.core.port.Store;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.LevelMetaData;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/** One column family of an open RocksDB. */
public final class Family {
  /** Work on a family that can't be closed meanwhile. */
  public interface Work {
    void run() throws RocksDBException;
  }

  private static final long CONFLICT_RETRY_NANOS = 100_000_000;

  final RocksDB rocks;
  final ColumnFamilyHandle handle;

  /** Held by a thread other than the store's while it uses the family, which may be for hours. */
  private final ReentrantLock claim = new ReentrantLock();

  private final CompressionType compression;
  private boolean retired;

  /** {@code compression} is for {@link #compact}. */
  Family(RocksDB rocks, ColumnFamilyHandle handle, CompressionType compression) {
    this.compression = compression;
    this.rocks = rocks;
    this.handle = handle;
  }

  public byte @Nullable [] get(byte[] key) throws RocksDBException {
    return rocks.get(handle, key);
  }

  /**
   * Visits the rows up to but not including {@code to}, and says whether it got there.
   *
   * @param cache whether the blocks read are worth keeping
   */
  public boolean scan(byte[] from, byte[] to, boolean cache, Store.RowVisitor visitor)
      throws RocksDBException {
    try (Slice bound = new Slice(to);
        ReadOptions options =
            Tombstones.pausing(new ReadOptions()).setIterateUpperBound(bound).setFillCache(cache);
        RocksIterator iterator = rocks.newIterator(handle, options)) {
      for (byte[] next = from; next != null; ) {
        for (iterator.seek(next); iterator.isValid(); iterator.next()) {
          if (!visitor.visit(iterator.key(), iterator.value())) {
            return false;
          }
        }
        next = Tombstones.pausedAt(iterator);
        if (next != null && !visitor.passedDeleted(next)) {
          return false;
        }
      }
      return true;
    }
  }

  long estimatedRows() throws RocksDBException {
    return rocks.getLongProperty(handle, "rocksdb.estimate-num-keys");
  }

  public long bytes() throws RocksDBException {
    return rocks.getLongProperty(handle, "rocksdb.live-sst-files-size");
  }

  /** Its files, newest level first. */
  List<LevelMetaData> levels() {
    return rocks.getColumnFamilyMetaData(handle).levels();
  }

  /** How many files a read of an old row may have to ask. */
  public int sortedRuns() {
    return levels().stream()
        .mapToInt(
            level -> Math.min(level.files().size(), level.level() == 0 ? Integer.MAX_VALUE : 1))
        .sum();
  }

  int filesAtLevel0() throws RocksDBException {
    return Integer.parseInt(rocks.getProperty(handle, "rocksdb.num-files-at-level0"));
  }

  /** Whether its files may hold a row that has since been replaced or deleted. */
  public boolean mayHoldDeadRows() {
    return sortedRuns() > 1
        || levels().stream()
            .flatMap(level -> level.files().stream())
            .anyMatch(file -> file.numDeletions() > 0);
  }

  /**
   * Rewrites it as one sorted run of its live rows, unless it is that already. The work is done on
   * this thread, since RocksDB's own get only the CPU that nothing else wants.
   */
  public void compact() throws RocksDBException {
    while (mayHoldDeadRows() && !tryCompact()) {
      LockSupport.parkNanos(CONFLICT_RETRY_NANOS);
    }
  }

  /** Returns false if one of RocksDB's own compactions has, or has just had, some of the files. */
  private boolean tryCompact() throws RocksDBException {
    List<LevelMetaData> levels = levels();
    List<String> files =
        levels.stream()
            .flatMap(level -> level.files().stream())
            .map(SstFileMetaData::fileName)
            .toList();
    try (CompactionOptions options = new CompactionOptions()) {
      options.setOutputFileSizeLimit(RocksSettings.MERGED_FILE_BYTES).setCompression(compression);
      rocks.compactFiles(options, handle, files, levels.getLast().level(), 0, null);
      return true;
    } catch (RocksDBException e) {
      Status.Code code = e.getStatus() == null ? null : e.getStatus().getCode();
      boolean gone =
          code == Status.Code.InvalidArgument
              && String.valueOf(e.getMessage()).contains("does not exist");
      if (code == Status.Code.Aborted || gone) {
        return false;
      }
      throw e;
    }
  }

  /** Runs the work, once any other has ended, and says so. A retired family runs none. */
  public boolean use(Work work) throws RocksDBException {
    claim.lock();
    try {
      if (!retired) {
        work.run();
      }
      return !retired;
    } finally {
      claim.unlock();
    }
  }

  /** As {@link #use}, but it gives up at once if other work is under way. */
  boolean useIfFree(Work work) throws RocksDBException {
    if (!claim.tryLock()) {
      return false;
    }
    try {
      return use(work);
    } finally {
      claim.unlock();
    }
  }

  /** Waits for work under way, and lets no more begin. Reads go on. */
  void retire() {
    claim.lock();
    try {
      retired = true;
    } finally {
      claim.unlock();
    }
  }
}
