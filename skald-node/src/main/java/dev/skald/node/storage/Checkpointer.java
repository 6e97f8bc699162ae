package dev.skald.node.storage;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;

/** Saves one store's checkpoints, and drops expired rows as it goes. Trying one again is safe. */
final class Checkpointer {
  private final RocksSettings settings;
  private final Semaphore builders;
  private final KeyFilter filter;
  private final TableWriter.Buffers buffers = new TableWriter.Buffers();
  private final ByteBuffer sink = ByteBuffer.allocateDirect(256 << 10);
  private final JournalFiles journal = new JournalFiles();
  private final List<RowSweeper> sweepers =
      IntStream.rangeClosed(Store.JOURNAL_TABLE + 1, Store.LAST_EXPIRING_TABLE)
          .mapToObj(RowSweeper::new)
          .toList();

  Checkpointer(RocksSettings settings, Semaphore builders, KeyFilter filter) {
    this.filter = filter;
    this.settings = settings;
    this.builders = builders;
  }

  /** Temporary files get names that start with {@code stem}. */
  void save(Database database, Path stem, Store.Changes changes, Position position, long time)
      throws RocksDBException, IOException {
    // This comes first, because it may free the room that the rest needs.
    List<byte[]> expiredNotes = journal.expire(database, time);
    journal.joinSmallFiles(database);
    try (CheckpointFiles files = new CheckpointFiles(stem, settings, buffers, filter)) {
      builders.acquireUninterruptibly();
      try {
        filter.refresh(database);
        List<byte[]> expiredRows = new ArrayList<>();
        for (RowSweeper sweeper : sweepers) {
          expiredRows.addAll(sweeper.sweep(database, time));
        }
        files.build(changes, position, expiredRows, expiredNotes);
      } finally {
        builders.release();
      }
      files.finish();
      warm(files.rowFile());
      List<String> journalFiles = new ArrayList<>();
      for (Path file : files.journalFiles()) {
        journal.added(Files.size(file));
        journalFiles.add(file.toString());
      }
      if (!journalFiles.isEmpty()) {
        Ingestion.run(database, database.journal, journalFiles, settings);
      }
      // The position is in this file, so taking it in is the commit.
      Ingestion.run(database, database.rows, List.of(files.rowFile().toString()), settings);
    }
    settings.pace.report(database.sortedRuns(), System.nanoTime());
  }

  /** RocksDB drops a file it has built from the page cache, and a loop must not wait for it. */
  private void warm(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(sink) >= 0) {
        sink.clear();
      }
    }
  }
}
