package dev.skald.node.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.node.storage.folder.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.Status;

/**
 * One open RocksDB. It has a column family for the journal, one or two for each {@link
 * ExpiryWindow} of expiring rows, and the default one for all other rows.
 */
public final class Database implements AutoCloseable {
  /** The table of the store's own rows, which its user can't see. */
  static final byte OWN_TABLE = (byte) 0xFF;

  static final byte[] POSITION_KEY = {OWN_TABLE, 0};
  static final byte[] FIRST_EXPIRING = {Store.JOURNAL_TABLE + 1};
  static final byte[] AFTER_EXPIRING = {Store.LAST_EXPIRING_TABLE + 1};

  /** Up to this format, the default family may hold rows that expire. */
  public static final int FORMAT_WITHOUT_WINDOWS = 1;

  public static final int FORMAT = 2;

  private static final int OVERDUE_WINDOWS_A_DOUBLING = 16;
  private static final byte[] JOURNAL_NAME = "journal".getBytes(US_ASCII);
  private static final byte[] FIRST_JOURNAL = {Store.JOURNAL_TABLE};

  public enum Mode {
    CREATE,
    WRITE,
    READ
  }

  public final RocksDB rocks;
  public final Family rows;
  public final Family journal;
  public final KeyFilters filters;
  private final RocksSettings settings;
  private final Path folder;

  /** Whether an {@link Ingestion} is under way, or the last one failed. */
  boolean ingesting;

  private volatile boolean changed;

  /** The latest first. Their spans never overlap. */
  private volatile List<ExpiryWindow> windows;

  public Database(Path folder, RocksSettings settings, Mode mode)
      throws IOException, RocksDBException {
    this(folder, settings, mode, KeyFilters.none());
  }

  private Database(Path folder, RocksSettings settings, Mode mode, KeyFilters filters)
      throws IOException, RocksDBException {
    this.folder = folder;
    this.settings = settings;
    this.filters = filters;
    if (mode != Mode.CREATE) {
      ManifestCheck.requireReadable(folder);
    }
    List<byte[]> names = RocksDB.listColumnFamilies(settings.rowFiles, folder.toString());
    List<ExpiryWindow.Span> spans = spansOf(names);
    List<ColumnFamilyDescriptor> families = new ArrayList<>();
    families.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, settings.rows));
    families.add(new ColumnFamilyDescriptor(JOURNAL_NAME, settings.journal));
    spans.forEach(span -> families.add(new ColumnFamilyDescriptor(span.name(), settings.window)));
    List<ExpiryWindow.Span> withBlocks =
        spans.stream()
            .filter(span -> names.stream().anyMatch(name -> Arrays.equals(name, span.blocksName())))
            .toList();
    withBlocks.forEach(span -> families.add(blocksDescriptor(span)));
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    // The database keeps its own references to these, until it is closed.
    try (DBOptions options = new DBOptions(settings.database);
        SstFileManager manager = mode == Mode.WRITE ? RocksSettings.newFileManager() : null) {
      if (manager != null) {
        options.setSstFileManager(manager);
      }
      options.setCreateIfMissing(mode == Mode.CREATE);
      options.setCreateMissingColumnFamilies(mode == Mode.CREATE);
      rocks =
          mode == Mode.READ
              ? RocksDB.openReadOnly(options, folder.toString(), families, handles)
              : RocksDB.open(options, folder.toString(), families, handles);
    }
    if (names.isEmpty() && mode != Mode.CREATE) {
      // Java is not told why a listing failed, and a read-only database opens without its windows.
      rocks.close();
      throw new RocksDBException("the column families of " + folder + " can't be listed");
    }
    rows = new Family(rocks, handles.get(0), CompressionType.NO_COMPRESSION);
    journal = new Family(rocks, handles.get(1), CompressionType.LZ4_COMPRESSION);
    List<ExpiryWindow> found = new ArrayList<>();
    for (ExpiryWindow.Span span : spans) {
      found.add(window(span, handles.get(2 + found.size())));
      if (withBlocks.contains(span)) {
        openBlocks(found.getLast(), handles.get(2 + spans.size() + withBlocks.indexOf(span)));
      }
    }
    windows = List.copyOf(found);
  }

  /**
   * Opens a database that has all its files, and has got at least as far as {@code saved}. RocksDB
   * checks neither: it opens only a few of the tables, and takes a damaged record of its manifest
   * for the end. Opening to write deletes the tables that it then does not know, so check a
   * database by opening it to read first.
   */
  public static Database openWhole(
      Path folder, RocksSettings settings, Mode mode, KeyFilters filters, Position saved)
      throws IOException, RocksDBException {
    Database database = new Database(folder, settings, mode, filters);
    try {
      database.requireFiles();
      long reached = database.position().index();
      if (reached < saved.index()) {
        throw new DamagedFilesException(
            "it has gone back from entry " + saved.index() + " to entry " + reached);
      }
      return database;
    } catch (IOException | RocksDBException | RuntimeException e) {
      database.close();
      throw e;
    }
  }

  /** Opens a database that nothing is writing to, for a look at it. */
  public static Database inspect(Path folder, RocksSettings settings, Position saved)
      throws IOException, RocksDBException {
    return openWhole(folder, settings, Mode.READ, KeyFilters.none(), saved);
  }

  /** Checks that the manifest is there, and each table at its full length. */
  public void requireFiles() throws IOException {
    ManifestCheck.in(folder);
    for (LiveFileMetaData table : rocks.getLiveFilesMetaData()) {
      // A compaction may have replaced it since it was listed.
      if (!isAtFullLength(table) && isLive(table)) {
        throw new DamagedFilesException(
            "the table " + folder + table.fileName() + " is missing or has the wrong length");
      }
    }
  }

  private boolean isAtFullLength(LiveFileMetaData table) throws IOException {
    try {
      return Files.size(Path.of(folder + table.fileName())) == table.size();
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  private boolean isLive(LiveFileMetaData table) {
    return rocks.getLiveFilesMetaData().stream()
        .anyMatch(live -> live.fileName().equals(table.fileName()));
  }

  private static List<ExpiryWindow.Span> spansOf(List<byte[]> families) {
    return families.stream()
        .map(ExpiryWindow.Span::named)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(ExpiryWindow.Span::start).reversed())
        .toList();
  }

  /** Whether a failure proves that the files are wrong. Any other may pass. */
  public static boolean isDamage(Exception failure) {
    return failure instanceof DamagedFilesException
        || (failure instanceof RocksDBException rocks
            && rocks.getStatus() != null
            && (rocks.getStatus().getCode() == Status.Code.Corruption
                || String.valueOf(rocks.getMessage()).contains("Column family not found")));
  }

  /** Whether a key's table is one whose rows go into windows once they have an expiry. */
  static boolean expires(byte table) {
    return table > Store.JOURNAL_TABLE && table <= Store.LAST_EXPIRING_TABLE;
  }

  public static byte[] encode(int format, Position position) {
    return new Output(16).u8(format).i32(position.term()).i64(position.index()).toBytes();
  }

  /** The key of the row that {@link #encode} gives the value of. */
  public static byte[] positionKey() {
    return POSITION_KEY.clone();
  }

  /** Scans the rows that expire and are still in the default family, from {@code from} on. */
  public boolean scanUndated(byte[] from, Store.RowVisitor visitor) throws RocksDBException {
    return rows.scan(later(from, FIRST_EXPIRING), AFTER_EXPIRING, false, visitor);
  }

  public int format() throws RocksDBException {
    byte[] value = rows.get(POSITION_KEY);
    return value == null ? FORMAT : value[0];
  }

  public Position position() throws RocksDBException {
    byte[] value = rows.get(POSITION_KEY);
    if (value == null) {
      return Position.NONE;
    }
    Input in = new Input(value);
    int format = in.u8();
    if (format < FORMAT_WITHOUT_WINDOWS || format > FORMAT) {
      throw new StorageException(
          "The store %s has format %d, and this release reads formats up to %d."
              .formatted(rocks.getName(), format, FORMAT));
    }
    return new Position(in.i32(), in.i64());
  }

  /** Whether the filters prove that there is no such row. It never waits for the disk. */
  public boolean rulesOut(byte[] key) {
    if (key[0] == OWN_TABLE || key[0] == Store.JOURNAL_TABLE) {
      return key[0] == OWN_TABLE;
    }
    long hash = KeyFilter.hash(key);
    if (!expires(key[0])) {
      return filters.lasting.rulesOut(hash);
    }
    boolean absent = filters.undated.rulesOut(hash); // First, as in get.
    for (ExpiryWindow window : windows) {
      absent = absent && window.rulesOut(key[0], hash);
    }
    return absent;
  }

  /** The same for several keys of one table, whose cache misses overlap. */
  public boolean[] rulesOut(byte[][] keys) {
    boolean[] absent = new boolean[keys.length];
    byte table = keys.length == 0 ? OWN_TABLE : keys[0][0];
    if (table == OWN_TABLE || table == Store.JOURNAL_TABLE || !ExpiryWindow.filters(table)) {
      return absent;
    }
    long[] hashes = new long[keys.length];
    for (int i = 0; i < keys.length; i++) {
      hashes[i] = KeyFilter.hash(keys[i]);
    }
    Arrays.fill(absent, true);
    if (!expires(table)) {
      filters.lasting.keepRuledOut(hashes, absent);
      return absent;
    }
    filters.undated.keepRuledOut(hashes, absent); // First, as in get.
    for (ExpiryWindow window : windows) {
      window.filter().keepRuledOut(hashes, absent);
    }
    return absent;
  }

  public byte @Nullable [] get(byte[] key) throws RocksDBException {
    if (key[0] == OWN_TABLE || key[0] == Store.JOURNAL_TABLE) {
      return key[0] == OWN_TABLE ? null : journal.get(key);
    }
    long hash = KeyFilter.hash(key);
    if (!expires(key[0])) {
      return filters.lasting.rulesOut(hash) ? null : rows.get(key);
    }
    // A row that gets an expiry enters its window before it leaves the default family.
    byte[] value = filters.undated.rulesOut(hash) ? null : rows.get(key);
    for (ExpiryWindow window : windows) {
      if (value == null && !window.rulesOut(key[0], hash)) {
        value = window.get(key, hash);
      }
    }
    return value;
  }

  /** Visits the user's rows. */
  public void scan(byte[] from, byte[] to, Store.RowVisitor visitor) throws RocksDBException {
    if (scanPart(rows, from, earlier(to, FIRST_JOURNAL), visitor)
        && scanPart(journal, later(from, FIRST_JOURNAL), earlier(to, FIRST_EXPIRING), visitor)
        && scanExpiring(later(from, FIRST_EXPIRING), earlier(to, AFTER_EXPIRING), visitor)) {
      scanPart(rows, later(from, AFTER_EXPIRING), earlier(to, new byte[] {OWN_TABLE}), visitor);
    }
  }

  /** It looks at the families in the same order as {@link #get}, and for the same reason. */
  private boolean scanExpiring(byte[] from, byte[] to, Store.RowVisitor visitor)
      throws RocksDBException {
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return true;
    }
    try (MergedScan scan = new MergedScan(from, to)) {
      scan.add(rows);
      for (ExpiryWindow window : windows) {
        scan.add(window.family());
      }
      return scan.visit(visitor);
    }
  }

  private static boolean scanPart(Family family, byte[] from, byte[] to, Store.RowVisitor visitor)
      throws RocksDBException {
    return Arrays.compareUnsigned(from, to) >= 0 || family.scan(from, to, true, visitor);
  }

  private static byte[] earlier(byte[] a, byte[] b) {
    return Arrays.compareUnsigned(a, b) < 0 ? a : b;
  }

  private static byte[] later(byte[] a, byte[] b) {
    return Arrays.compareUnsigned(a, b) < 0 ? b : a;
  }

  public List<ExpiryWindow> windows() {
    return windows;
  }

  /** The families whose sorted runs pile up until they are compacted: all but the journal. */
  public List<Family> compacted() {
    return Stream.concat(Stream.of(rows), windows.stream().map(ExpiryWindow::family)).toList();
  }

  /** The window for a row that expires then, which is made if need be. {@code time} is now. */
  ExpiryWindow windowFor(long expiry, long time) throws RocksDBException {
    for (ExpiryWindow window : windows) {
      if (window.span().holds(expiry)) {
        return window;
      }
    }
    ExpiryWindow.Span span = newSpan(expiry, time);
    ExpiryWindow made =
        window(
            span,
            rocks.createColumnFamily(new ColumnFamilyDescriptor(span.name(), settings.window)));
    windows.stream()
        .filter(earlier -> earlier.span().start() < span.start())
        .findFirst()
        .ifPresent(earlier -> made.filter().expect(earlier.filter().keys()));
    made.filter().learnedUpTo(null);
    windows =
        Stream.concat(Stream.of(made), windows.stream())
            .sorted(Comparator.comparingLong((ExpiryWindow each) -> each.span().start()).reversed())
            .toList();
    return made;
  }

  /**
   * Rows kept under an earlier, longer retention get wider windows, so that there are few. So do
   * all rows while many windows are being kept past their ends.
   */
  private ExpiryWindow.Span newSpan(long expiry, long time) {
    long overdue = windows.stream().filter(window -> window.span().end() <= time).count();
    long width = settings.windowMillis << (overdue / OVERDUE_WINDOWS_A_DOUBLING);
    while (width < (expiry - time) / 8) {
      width *= 2;
    }
    long start = expiry - expiry % width;
    long end = start + Math.min(width, Long.MAX_VALUE - start);
    for (ExpiryWindow window : windows) {
      if (window.span().end() <= expiry) {
        start = Math.max(start, window.span().end());
      } else {
        end = Math.min(end, window.span().start());
      }
    }
    return new ExpiryWindow.Span(start, end);
  }

  private ExpiryWindow window(ExpiryWindow.Span span, ColumnFamilyHandle handle) {
    // Only a repeated request reads a window's rows, so a full window is worth compressing.
    Family family = new Family(rocks, handle, CompressionType.ZSTD_COMPRESSION);
    return new ExpiryWindow(span, family, new KeyBlocks(), filters.window(span.start()));
  }

  /**
   * The family of a window's blocks. It is made only when needed, since 0.5.0 could not open it.
   */
  Family blocksOf(ExpiryWindow window) throws RocksDBException {
    Family family = window.blocks().family();
    return family != null
        ? family
        : openBlocks(window, rocks.createColumnFamily(blocksDescriptor(window.span())));
  }

  private ColumnFamilyDescriptor blocksDescriptor(ExpiryWindow.Span span) {
    return new ColumnFamilyDescriptor(span.blocksName(), settings.keys);
  }

  private Family openBlocks(ExpiryWindow window, ColumnFamilyHandle handle) {
    Family family = new Family(rocks, handle, CompressionType.LZ4_COMPRESSION);
    window.blocks().open(family);
    return family;
  }

  /** Must follow each addition of files to a family. */
  void noteFilesOf(Family family) {
    for (ExpiryWindow window : windows) {
      if (family.equals(window.blocks().family())) {
        window.blocks().listRuns();
        window.filter().noteEnd(window.blocks().nextBlock());
      }
    }
  }

  /**
   * Deletes the windows that ended by {@code time}, except one that is being compacted.
   *
   * @param awaitReads returns once every read that has begun is over
   */
  void dropWindows(long time, Runnable awaitReads) throws RocksDBException {
    for (ExpiryWindow window : windows) {
      if (window.span().end() <= time) {
        window.family().useIfFree(() -> drop(window, awaitReads));
      }
    }
  }

  private void drop(ExpiryWindow window, Runnable awaitReads) throws RocksDBException {
    changed = true;
    // The blocks go first, since only the other family says that the window exists.
    Family blocks = window.blocks().family();
    if (blocks != null) {
      rocks.dropColumnFamily(blocks.handle);
      window.blocks().forget(awaitReads);
      rocks.destroyColumnFamilyHandle(blocks.handle);
    }
    rocks.dropColumnFamily(window.family().handle);
    windows = windows.stream().filter(other -> !other.equals(window)).toList();
    window.family().retire();
    awaitReads.run();
    filters.dropWindow(window.span().start());
    // RocksDB deletes the files when the handle goes.
    rocks.destroyColumnFamilyHandle(window.family().handle);
  }

  /** When the first window ends. */
  public long nextWindowEnd() {
    List<ExpiryWindow> all = windows;
    return all.isEmpty() ? Long.MAX_VALUE : all.getLast().span().end();
  }

  /** Whether its manifest may name files that it no longer has. */
  public boolean changed() {
    return changed;
  }

  public void noteChange() {
    changed = true;
  }

  /** Whether so many files wait for compaction that reads would become slow. */
  public boolean isFarBehind() throws RocksDBException {
    for (Family family : compacted()) {
      if (family.filesAtLevel0() >= CompactionPace.MOST_RUNS) {
        return true;
      }
    }
    return false;
  }

  public boolean compactionHasFailed() throws RocksDBException {
    return rocks.getLongProperty("rocksdb.background-errors") > 0;
  }

  /** Ends all compaction for good, and waits for those that were asked for. Reads go on. */
  public void stopCompacting() {
    rocks.cancelAllBackgroundWork(false);
    journal.retire();
    compacted().forEach(Family::retire);
  }

  @Override
  public void close() {
    stopCompacting();
    rocks.close();
  }
}
