package dev.skald.node.storage.rocks;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStopStyle;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/**
 * The options and the cache that a node's stores share. journal/store-layout.md has the reasons.
 */
public final class RocksSettings implements AutoCloseable {
  /** The most that one store runs at once. RocksDB adds threads if there are fewer. */
  static final int COMPACTIONS_A_STORE = 3;

  static final long MERGED_FILE_BYTES = 256 << 20;

  static final int MERGE_WIDTH = 12;

  /** In effect no limit: a window's rows are written once, so merging all of it frees nothing. */
  private static final int WINDOW_AMPLIFICATION_PERCENT = 1_000_000;

  private static final int LZ4_ACCELERATION = 4;
  private static final int WINDOWS_A_RETENTION = 4;
  private static final long CHECK_CACHE_BYTES = 1 << 20;

  /** Large files are deleted in steps, since a disk that discards their blocks holds up syncs. */
  private static final long DELETED_BYTES_A_SECOND = 256 << 20;

  private static final long DELETED_BYTES_A_STEP = 4 << 20;

  public final CompactionPace pace = new CompactionPace(System.nanoTime());
  public final StorageLimits limits;
  public final FilterMemory filterMemory;

  /** The span of a {@link ExpiryWindow}. */
  public final long windowMillis;

  final DBOptions database;
  final ColumnFamilyOptions rows;
  final ColumnFamilyOptions window;
  final ColumnFamilyOptions journal;
  final ColumnFamilyOptions keys;
  final Options rowFiles;
  final Options keyFiles;
  final Options journalFiles;
  final EnvOptions fileWriting;
  final IngestExternalFileOptions ingestion;

  private final BloomFilter bloom;
  private final List<AbstractNativeReference> owned = new ArrayList<>();

  public RocksSettings(StorageLimits limits) {
    this.limits = limits;
    windowMillis = Math.max(1000, limits.retention().toMillis() / WINDOWS_A_RETENTION);
    long filterBytes = limits.memoryBytes() / 2;
    filterMemory = new FilterMemory(filterBytes);
    long cacheBytes = Math.max(limits.memoryBytes() - filterBytes, 8 << 20);
    Cache cache = own(new HyperClockCache(cacheBytes, 0, -1, false));
    database =
        own(new DBOptions())
            .setCreateMissingColumnFamilies(false)
            .setMaxOpenFiles(limits.filesPerStore())
            .setTableCacheNumshardbits(2)
            .setMaxFileOpeningThreads(1)
            .setMaxBackgroundJobs(1 + COMPACTIONS_A_STORE)
            .setBytesPerSync(1 << 20)
            .setWritableFileMaxBufferSize(128 << 10)
            // With direct reads, a compaction has a buffer of this size for each of its inputs.
            .setCompactionReadaheadSize(limits.directReads() ? 256 << 10 : 2 << 20)
            .setAllowFAllocate(false)
            .setAvoidUnnecessaryBlockingIO(true)
            .setMaxManifestFileSize(16 << 20)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setMaxLogFileSize(1 << 20)
            .setKeepLogFileNum(2);
    bloom = own(new BloomFilter(10));
    // Large files have partitioned filters and indexes, so that a cache miss costs one block.
    rows =
        family(
                rowTable(cache, bloom)
                    .setPartitionFilters(true)
                    .setIndexType(IndexType.kTwoLevelIndexSearch))
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setCompactionOptionsUniversal(tiers(200))
            .setNumLevels(20)
            .setLevel0FileNumCompactionTrigger(CompactionPace.TRIGGER)
            .setTargetFileSizeBase(MERGED_FILE_BYTES);
    window =
        own(new ColumnFamilyOptions(rows))
            .setCompactionOptionsUniversal(tiers(WINDOW_AMPLIFICATION_PERCENT))
            .setCompressionOptions(own(new CompressionOptions()).setLevel(1));
    journal =
        family(table(cache).setBlockSize(32 << 10))
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setCompressionOptions(own(new CompressionOptions()).setLevel(-LZ4_ACCELERATION))
            .setLevelCompactionDynamicLevelBytes(false)
            .setDisableAutoCompactions(true);
    keys =
        own(new ColumnFamilyOptions(journal))
            .setTableFormatConfig(
                table(cache).setBlockSize(4 << 10).setIndexType(IndexType.kTwoLevelIndexSearch));
    // With each block's first key in the index, a scan reads no block that begins beyond it.
    rowFiles =
        own(new Options(database, rows))
            .setTableFormatConfig(
                rowTable(cache, bloom).setIndexType(IndexType.kBinarySearchWithFirstKey));
    journalFiles = own(new Options(database, journal));
    keyFiles = own(new Options(database, keys));
    fileWriting = own(new EnvOptions(database));
    // The files of checkpoints, whose options are made by now, are never held back.
    database.setRateLimiter(pace.limiter);
    database.setUseDirectReads(limits.directReads());
    ingestion = own(new IngestExternalFileOptions()).setMoveFiles(true).setWriteGlobalSeqno(false);
  }

  /** When a window stops taking new rows, unless the retention changes. */
  public long fullAt(ExpiryWindow window) {
    return window.span().end() - limits.retention().toMillis() + windowMillis / 2;
  }

  /**
   * Checks every block of a table's file. RocksDB checks an index or a filter only as it loads it
   * into a cache, so the check needs a cache, and one that has never held this table.
   */
  public void verify(Path table) throws RocksDBException {
    try (Cache empty = new LRUCache(CHECK_CACHE_BYTES, 0);
        Options options = new Options(rowFiles).setTableFormatConfig(rowTable(empty, bloom));
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      reader.verifyChecksum();
      GlobalSequence.requireZero(table, reader.getTableProperties());
    }
  }

  /** A row's value in a table's file. */
  public Optional<byte[]> find(Path table, byte[] key) throws RocksDBException {
    try (SstFileReader reader = new SstFileReader(rowFiles);
        ReadOptions options = new ReadOptions()) {
      reader.open(table.toString());
      try (SstFileReaderIterator rows = reader.newIterator(options)) {
        rows.seek(key);
        rows.status();
        return rows.isValid() && Arrays.equals(rows.key(), key)
            ? Optional.of(rows.value())
            : Optional.empty();
      }
    }
  }

  @Override
  public void close() {
    owned.reversed().forEach(AbstractNativeReference::close);
    pace.close();
  }

  /**
   * Each database needs its own, closed with it. After a full disk, a manager's recovery thread
   * outlives a database that is closed, and deadlocks with the next one that runs out of room.
   */
  static SstFileManager newFileManager() throws RocksDBException {
    return new SstFileManager(
        Env.getDefault(), null, DELETED_BYTES_A_SECOND, 1, DELETED_BYTES_A_STEP);
  }

  /** Merges only a dozen or more runs of like size, so that a row is seldom rewritten. */
  private CompactionOptionsUniversal tiers(int amplificationPercent) {
    return own(new CompactionOptionsUniversal())
        .setMinMergeWidth(MERGE_WIDTH)
        .setStopStyle(CompactionStopStyle.CompactionStopStyleSimilarSize)
        .setSizeRatio(200)
        .setMaxSizeAmplificationPercent(amplificationPercent);
  }

  private ColumnFamilyOptions family(BlockBasedTableConfig table) {
    // Rows arrive as whole files, so memtables stay empty and RocksDB's own stalls never apply.
    ColumnFamilyOptions family = own(new ColumnFamilyOptions());
    family.setPeriodicCompactionSeconds(0);
    family.setTtl(0);
    return family
        .setTableFormatConfig(table)
        .setWriteBufferSize(1 << 20)
        .setLevel0SlowdownWritesTrigger(1000)
        .setLevel0StopWritesTrigger(1000)
        .setSoftPendingCompactionBytesLimit(0)
        .setHardPendingCompactionBytesLimit(0);
  }

  private static BlockBasedTableConfig rowTable(Cache cache, BloomFilter bloom) {
    return table(cache)
        .setFilterPolicy(bloom)
        .setBlockSize(8 << 10)
        .setBlockSizeDeviation(99) // A large row begins a block of its own.
        .setBlockRestartInterval(8)
        .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  private static BlockBasedTableConfig table(Cache cache) {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setFormatVersion(6)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true);
  }

  private <T extends AbstractNativeReference> T own(T reference) {
    owned.add(reference);
    return reference;
  }
}
