package dev.skald.node.storage.rocks;

import dev.skald.core.port.Store;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;

/** Builds one checkpoint's files, by sending each change to the family that it belongs in. */
public final class CheckpointFiles implements Store.ChangeVisitor, AutoCloseable {
  /** Carries a failure out through {@link Store.Changes}. */
  private static final class Failed extends RuntimeException {
    private static final long serialVersionUID = 1;

    final RocksDBException failure;

    Failed(RocksDBException failure) {
      super(failure);
      this.failure = failure;
    }
  }

  private static final long STRETCH_NANOS = 100_000;

  /** With so many waiting, a stretch is longer than the kernel's time slice. */
  private static final int MOST_WAITING = 4;

  private static final int ROWS_A_LOOK = 16;
  private static final int APPENDED_ROWS_A_LOOK = 256;

  private final Database database;
  private final Path stem;
  private final RocksSettings settings;
  private final TableWriter.Buffers buffers;
  private final long time;
  private final long keptFrom;
  private final IntSupplier waiting;
  private final List<TableWriter> writers = new ArrayList<>();
  private final TableWriter rows;
  private final Map<Family, TableWriter> windowFiles = new LinkedHashMap<>();
  private final List<TableWriter> journalFiles = new ArrayList<>();

  /** The latest is first. */
  private final List<BlockWriter> blockWriters = new ArrayList<>();

  /** The store's own rows, which sort after all others. Null deletes. */
  private final Map<byte[], byte @Nullable []> ownRows = new TreeMap<>(Arrays::compareUnsigned);

  private final Output lastingHashes = new Output(1024);
  private final Map<Long, Output> hashes = new TreeMap<>(Map.of(KeyFilters.LASTING, lastingHashes));

  private byte[] lastJournalKey = Bytes.EMPTY;
  private long journalExpiry;

  /** The last key of the stored file whose rows the newest journal file replaces, if it does. */
  private byte @Nullable [] replacedUpTo;

  private boolean replacesJournalRows;
  private long stretchNanos = STRETCH_NANOS;
  private long yieldedAt = System.nanoTime();
  private int visited;

  /**
   * The files get names that start with {@code stem}. {@code time} has certainly passed, but only
   * rows that expired before {@code keptFrom} may be left out. {@code waiting} counts the other
   * checkpoints that wait to be built.
   */
  public CheckpointFiles(
      Database database,
      Path stem,
      RocksSettings settings,
      TableWriter.Buffers buffers,
      long time,
      long keptFrom,
      IntSupplier waiting)
      throws RocksDBException {
    this.database = database;
    this.stem = stem;
    this.settings = settings;
    this.buffers = buffers;
    this.time = time;
    this.keptFrom = keptFrom;
    this.waiting = waiting;
    rows = newWriter(settings.rowFiles);
  }

  public void add(Store.Changes changes) throws RocksDBException {
    try {
      changes.forEachInKeyOrder(this);
      changes.forEachAppended(this::append);
    } catch (Failed e) {
      throw e.failure;
    }
  }

  /** Sets one of the store's own rows. Null deletes it. */
  public void setOwnRow(byte[] key, byte @Nullable [] value) {
    ownRows.put(key, value);
  }

  /**
   * Completes and syncs the files, and gives them by family. The default family's comes last: it
   * holds the position, so taking it in is the commit.
   */
  public Map<Family, List<Path>> finish() throws IOException, RocksDBException {
    for (BlockWriter blocks : blockWriters) {
      blocks.end();
    }
    noteJournalFile();
    for (Map.Entry<byte[], byte @Nullable []> row : ownRows.entrySet()) {
      byte[] value = row.getValue();
      if (value == null) {
        rows.delete(row.getKey());
      } else {
        rows.put(row.getKey(), value);
      }
    }
    for (TableWriter writer : writers) {
      writer.finish();
    }
    Map<Family, List<Path>> files = new LinkedHashMap<>();
    if (!journalFiles.isEmpty()) {
      files.put(database.journal, journalFiles.stream().map(file -> file.path).toList());
    }
    windowFiles.forEach((family, file) -> files.put(family, List.of(file.path)));
    for (BlockWriter blocks : blockWriters) {
      blocks.indexFile.warm(settings);
      files.put(database.blocksOf(blocks.window), blocks.files());
    }
    rows.warm(settings);
    files.put(database.rows, List.of(rows.path));
    return files;
  }

  /** What {@link KeyFilters#add} must be given. */
  public Map<Long, Output> hashes() {
    return hashes;
  }

  /** Whether a journal file overlaps one that is stored. */
  public boolean replacesJournalRows() {
    return replacesJournalRows;
  }

  @Override
  public void visit(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
    if (++visited % ROWS_A_LOOK == 0) {
      breathe();
    }
    try {
      byte table = bytes[keyAt];
      if (table == Store.JOURNAL_TABLE) {
        byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
        journalFileFor(key).write(bytes, keyAt, keyLength, valueAt, valueLength);
        if (valueLength >= 8) {
          journalExpiry = Math.max(journalExpiry, Bytes.getLong(bytes, valueAt));
        }
      } else if (table == Database.OWN_TABLE) {
        throw new IllegalArgumentException("table 255 is the store's own");
      } else if (Database.expires(table)) {
        visitExpiring(bytes, keyAt, keyLength, valueAt, valueLength);
      } else {
        rows.write(bytes, keyAt, keyLength, valueAt, valueLength);
        if (valueLength >= 0) {
          lastingHashes.i64(Bytes.hash(bytes, keyAt, keyLength));
        }
      }
    } catch (RocksDBException e) {
      throw new Failed(e);
    }
  }

  private void visitExpiring(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength)
      throws RocksDBException {
    long hash = Bytes.hash(bytes, keyAt, keyLength);
    long expiry = valueLength < 0 ? Long.MIN_VALUE : Bytes.getLong(bytes, valueAt);
    if (expiry == Store.NEVER) {
      rows.write(bytes, keyAt, keyLength, valueAt, valueLength);
      database.filters.undated.add(hash);
      return;
    }
    if (!database.filters.undated.rulesOut(hash)) {
      rows.write(bytes, keyAt, keyLength, 0, -1);
    }
    if (expiry >= keptFrom) {
      ExpiryWindow window = database.windowFor(expiry, time);
      fileFor(window).write(bytes, keyAt, keyLength, valueAt, valueLength);
      if (ExpiryWindow.filters(bytes[keyAt])) {
        hashesOf(window).i64(hash);
      }
      return;
    }
    for (ExpiryWindow window : database.windows()) {
      if (!window.rulesOut(bytes[keyAt], hash)) {
        fileFor(window).write(bytes, keyAt, keyLength, 0, -1);
      }
    }
  }

  private Output hashesOf(ExpiryWindow window) {
    return hashes.computeIfAbsent(window.span().start(), unused -> new Output(1024));
  }

  /** A row that has expired is left out. Any that it replaces expired sooner. */
  private void append(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
    if (++visited % APPENDED_ROWS_A_LOOK == 0) {
      breathe();
    }
    long expiry = Bytes.getLong(bytes, valueAt);
    try {
      if (expiry >= keptFrom) {
        long hash = Bytes.hash(bytes, keyAt, keyLength);
        blockWriterFor(expiry).add(hash, bytes, keyAt, keyLength, valueAt, valueLength);
      }
    } catch (RocksDBException e) {
      throw new Failed(e);
    }
  }

  private BlockWriter blockWriterFor(long expiry) throws RocksDBException {
    for (int i = 0; i < blockWriters.size(); i++) {
      if (blockWriters.get(i).window.span().holds(expiry)) {
        return blockWriters.get(i);
      }
    }
    ExpiryWindow window = database.windowFor(expiry, time);
    blockWriters.addFirst(
        new BlockWriter(
            window, newWriter(settings.keyFiles), newWriter(settings.keyFiles), hashesOf(window)));
    return blockWriters.getFirst();
  }

  /**
   * A loop or the log's writer that wakes on this core would otherwise wait for milliseconds. But
   * beside loops that never sleep, a thread that yields so often gets next to no time, and one that
   * never does halves a loop's speed. So it yields more rarely as more checkpoints wait.
   */
  @Override
  @SuppressWarnings("ThreadPriorityCheck")
  public void breathe() {
    if (System.nanoTime() - yieldedAt > stretchNanos) {
      Thread.yield();
      yieldedAt = System.nanoTime();
      stretchNanos = STRETCH_NANOS << (2 * Math.min(waiting.getAsInt(), MOST_WAITING));
    }
  }

  /** Removes whichever files RocksDB has not taken. */
  @Override
  public void close() {
    for (TableWriter writer : writers) {
      writer.close();
      Folders.deleteScratch(writer.path);
    }
  }

  private TableWriter fileFor(ExpiryWindow window) throws RocksDBException {
    TableWriter file = windowFiles.get(window.family());
    if (file == null) {
      file = newWriter(settings.rowFiles);
      windowFiles.put(window.family(), file);
    }
    return file;
  }

  /** New rows get a file for each retention, and replaced rows one for each file that held them. */
  private TableWriter journalFileFor(byte[] key) throws RocksDBException {
    if (journalFiles.isEmpty()
        || !JournalFiles.sameRetention(key, lastJournalKey)
        || (replacedUpTo != null && Arrays.compareUnsigned(key, replacedUpTo) > 0)) {
      noteJournalFile();
      journalFiles.add(newWriter(settings.journalFiles));
      journalExpiry = Long.MIN_VALUE;
      replacedUpTo = JournalFiles.endOfFileHolding(database, key);
      replacesJournalRows |= replacedUpTo != null;
    }
    lastJournalKey = key;
    return journalFiles.getLast();
  }

  private void noteJournalFile() {
    if (!journalFiles.isEmpty() && replacedUpTo == null) {
      ownRows.put(JournalFiles.noteKey(lastJournalKey), new Output(8).i64(journalExpiry).toBytes());
    }
  }

  private TableWriter newWriter(Options options) throws RocksDBException {
    Path path = Path.of(stem + "-" + writers.size() + ".sst");
    writers.add(new TableWriter(path, settings.fileWriting, options, buffers));
    return writers.getLast();
  }
}
