package dev.skald.node.storage;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.node.storage.rocks.CheckpointFiles;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.Expiry;
import dev.skald.node.storage.rocks.Family;
import dev.skald.node.storage.rocks.Ingestion;
import dev.skald.node.storage.rocks.JournalFiles;
import dev.skald.node.storage.rocks.RocksSettings;
import dev.skald.node.storage.rocks.TableWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.rocksdb.RocksDBException;

/** Saves one store's checkpoints, on the store's thread. Trying one again is safe. */
final class CheckpointWriter {
  private static final int BYTES_MOVED_AT_ONCE = 4 << 20;

  private final StoreFolder folder;
  private final RocksSettings settings;
  private final Semaphore builders;
  private final Expiry expiry;
  private final Compactor compactor;
  private final TableWriter.Buffers buffers;
  private byte[] movedUpTo = Bytes.EMPTY;

  CheckpointWriter(
      StoreFolder folder,
      RocksSettings settings,
      Semaphore builders,
      Expiry expiry,
      Compactor compactor,
      TableWriter.Buffers buffers) {
    this.buffers = buffers;
    this.folder = folder;
    this.settings = settings;
    this.builders = builders;
    this.expiry = expiry;
    this.compactor = compactor;
  }

  void save(Database database, Store.Changes changes, Position position, long time)
      throws RocksDBException, IOException {
    save(database, changes, database.format(), position, time);
  }

  /**
   * Moves some of the expiring rows that the first format kept in the default family into windows,
   * by saving them again. The store has the new format once none is left.
   */
  void moveRowsIntoWindows(Database database, long time) throws RocksDBException, IOException {
    record Row(byte[] bytes, int keyLength) {}
    List<Row> page = new ArrayList<>();
    byte[][] last = {movedUpTo};
    long[] bytes = {0};
    Store.RowVisitor collector =
        (key, value) -> {
          if (Bytes.getLong(value, 0) != Store.NEVER) {
            Output both = new Output(key.length + value.length).raw(key).raw(value);
            page.add(new Row(both.toBytes(), key.length));
          }
          last[0] = key;
          bytes[0] += key.length + value.length;
          return bytes[0] < BYTES_MOVED_AT_ONCE;
        };
    boolean all = database.scanUndated(movedUpTo, collector);
    Store.Changes changes =
        visitor -> {
          for (Row row : page) {
            int at = row.keyLength();
            visitor.visit(row.bytes(), 0, at, at, row.bytes().length - at);
          }
        };
    int format = all ? Database.FORMAT : Database.FORMAT_WITHOUT_WINDOWS;
    save(database, changes, format, database.position(), time);
    movedUpTo = last[0];
  }

  /** Must follow any replacement of the store's contents. */
  void contentsReplaced() {
    movedUpTo = Bytes.EMPTY;
    expiry.contentsChanged();
  }

  private void save(
      Database database, Store.Changes changes, int format, Position position, long time)
      throws RocksDBException, IOException {
    try (CheckpointFiles files =
        new CheckpointFiles(
            database,
            folder.newScratchPath(),
            settings,
            buffers,
            time,
            expiry.forWindows(time),
            builders::getQueueLength)) {
      builders.acquireUninterruptibly();
      try {
        database.filters.refresh(database);
        files.add(changes);
      } finally {
        builders.release();
      }
      expiry.spentNotes().forEach(note -> files.setOwnRow(note, null));
      files.setOwnRow(Database.positionKey(), Database.encode(format, position));
      Map<Family, List<Path>> tables = files.finish();
      int smallJournalFiles = 0;
      for (Path file : tables.getOrDefault(database.journal, List.of())) {
        smallJournalFiles += Files.size(file) < JournalFiles.SMALL_FILE ? 1 : 0;
      }
      long bytesToCompact = 0;
      for (Family family : database.compacted()) {
        for (Path file : tables.getOrDefault(family, List.of())) {
          bytesToCompact += Files.size(file);
        }
      }
      database.filters.add(database, files.hashes(), position.index());
      Ingestion.run(database, tables, settings);
      expiry.contentsChanged();
      compactor.checkpointed(database, smallJournalFiles, files.replacesJournalRows());
      int runs = database.compacted().stream().mapToInt(Family::sortedRuns).max().orElseThrow();
      settings.pace.report(runs, bytesToCompact, System.nanoTime());
    }
  }
}
