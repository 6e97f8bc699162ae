package dev.skald.node.storage;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Output;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;

/** Builds one checkpoint: a file of rows with the position, and a journal file per retention. */
final class CheckpointFiles implements Store.ChangeVisitor, AutoCloseable {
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
  private static final int ROWS_A_LOOK = 16;

  private final Path stem;
  private final RocksSettings settings;
  private final TableWriter.Buffers buffers;
  private final KeyFilter filter;
  private final List<TableWriter> writers = new ArrayList<>();
  private final TableWriter rows;

  /** Keys to delete, in order, unless this checkpoint writes them. */
  private final ArrayDeque<byte[]> expired = new ArrayDeque<>();

  /** The store's own rows, which sort after all others. Null deletes. */
  private final Map<byte[], byte @Nullable []> ownRows = new TreeMap<>(Arrays::compareUnsigned);

  private @Nullable TableWriter journal;
  private byte[] lastJournalKey = Bytes.EMPTY;
  private long journalExpiry;
  private long yieldedAt = System.nanoTime();
  private int visited;

  CheckpointFiles(Path stem, RocksSettings settings, TableWriter.Buffers buffers, KeyFilter filter)
      throws RocksDBException {
    this.filter = filter;
    this.stem = stem;
    this.settings = settings;
    this.buffers = buffers;
    rows = newWriter(settings.rowFiles);
  }

  void build(
      Store.Changes changes, Position position, List<byte[]> expiredRows, List<byte[]> expiredNotes)
      throws RocksDBException {
    expired.addAll(expiredRows);
    expiredNotes.forEach(key -> ownRows.put(key, null));
    ownRows.put(Database.POSITION_KEY, Database.encode(position));
    try {
      changes.forEachInKeyOrder(this);
    } catch (Failed e) {
      throw e.failure;
    }
  }

  /** Completes and syncs the files. */
  void finish() throws RocksDBException {
    finishJournalFile();
    for (byte[] key : expired) {
      rows.delete(key);
    }
    for (Map.Entry<byte[], byte @Nullable []> row : ownRows.entrySet()) {
      byte[] value = row.getValue();
      if (value == null) {
        rows.delete(row.getKey());
      } else {
        rows.put(row.getKey(), value);
      }
    }
    rows.finish();
  }

  Path rowFile() {
    return rows.path;
  }

  List<Path> journalFiles() {
    return writers.stream().skip(1).map(writer -> writer.path).toList();
  }

  @Override
  public void visit(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
    if (++visited % ROWS_A_LOOK == 0) {
      breathe();
    }
    try {
      if (bytes[keyAt] == Store.JOURNAL_TABLE) {
        byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
        journalFileFor(key).write(bytes, keyAt, keyLength, valueAt, valueLength);
        if (valueLength >= 8) {
          journalExpiry = Math.max(journalExpiry, Bytes.getLong(bytes, valueAt));
        }
      } else if (bytes[keyAt] == Database.OWN_TABLE) {
        throw new IllegalArgumentException("table 255 is the store's own");
      } else {
        deleteExpiredBefore(bytes, keyAt, keyLength);
        rows.write(bytes, keyAt, keyLength, valueAt, valueLength);
        if (valueLength >= 0) {
          filter.add(bytes, keyAt, keyLength);
        }
      }
    } catch (RocksDBException e) {
      throw new Failed(e);
    }
  }

  /** A loop or the log's writer that wakes on this core would otherwise wait for milliseconds. */
  @Override
  @SuppressWarnings("ThreadPriorityCheck")
  public void breathe() {
    if (System.nanoTime() - yieldedAt > STRETCH_NANOS) {
      Thread.yield();
      yieldedAt = System.nanoTime();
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

  private void deleteExpiredBefore(byte[] bytes, int keyAt, int keyLength) throws RocksDBException {
    while (!expired.isEmpty()) {
      byte[] key = expired.getFirst();
      int order = Arrays.compareUnsigned(key, 0, key.length, bytes, keyAt, keyAt + keyLength);
      if (order > 0) {
        return;
      }
      expired.removeFirst();
      if (order < 0) {
        rows.delete(key);
      }
    }
  }

  private TableWriter journalFileFor(byte[] key) throws RocksDBException {
    int prefix = JournalFiles.PREFIX;
    if (journal == null || !Arrays.equals(key, 0, prefix, lastJournalKey, 0, prefix)) {
      finishJournalFile();
      journal = newWriter(settings.journalFiles);
      journalExpiry = Long.MIN_VALUE;
    }
    lastJournalKey = key;
    return journal;
  }

  private void finishJournalFile() throws RocksDBException {
    if (journal != null) {
      journal.finish();
      ownRows.put(JournalFiles.noteKey(lastJournalKey), new Output(8).i64(journalExpiry).toBytes());
    }
  }

  private TableWriter newWriter(Options options) throws RocksDBException {
    Path path = Path.of(stem + "-" + writers.size() + ".sst");
    writers.add(new TableWriter(path, settings.fileWriting, options, buffers));
    return writers.getLast();
  }
}
