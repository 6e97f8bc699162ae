package dev.skald.node.storage;

import dev.skald.core.port.Store;
import dev.skald.core.state.Key;
import dev.skald.core.state.StoredRows;
import dev.skald.core.state.Sweep;
import dev.skald.model.wire.MalformedException;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.Expiry;
import dev.skald.node.storage.rocks.ExpiryWindow;
import dev.skald.node.storage.rocks.Family;
import dev.skald.node.storage.rocks.JournalFiles;
import dev.skald.node.storage.rocks.RocksSettings;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;

/**
 * Runs the compactions of one store that RocksDB would not start by itself. They can take long, so
 * none runs on the store's thread. One that fails, or whose database is closed, is left for the
 * {@link Eraser}'s next pass.
 */
final class Compactor {
  private final RocksSettings settings;
  private final Executor journalThread;
  private final Executor windowThread;
  private final Consumer<RocksDBException> failed;
  private final Runnable released;
  private final AtomicBoolean journalQueued = new AtomicBoolean();

  // These belong to the store's thread.
  private int smallJournalFiles = JournalFiles.FILES_TO_JOIN;
  private long mergedUpTo;

  /** {@code released} runs each time that it stops using a family. */
  Compactor(
      RocksSettings settings,
      StorageThreads threads,
      Consumer<RocksDBException> failed,
      Runnable released) {
    this.settings = settings;
    this.journalThread = threads.journalMerger;
    this.windowThread = threads.windowMerger;
    this.failed = failed;
    this.released = released;
  }

  /** Takes note of what a checkpoint has added. */
  void checkpointed(Database database, int smallFiles, boolean replacedJournalRows) {
    smallJournalFiles += smallFiles;
    boolean join = smallJournalFiles >= 2 * JournalFiles.FILES_TO_JOIN;
    if ((join || replacedJournalRows) && journalQueued.compareAndSet(false, true)) {
      smallJournalFiles = 0;
      journalThread.execute(
          () -> {
            journalQueued.set(false);
            run(database.journal, () -> tidyJournal(database));
          });
    }
  }

  /**
   * Merges each window that takes no more new rows into one compressed run. Every new key is looked
   * for in it until it expires, and one run has one filter to ask. Gives the time when the next is
   * full.
   */
  long mergeFullWindows(Database database, long time) {
    for (ExpiryWindow window : database.windows().reversed()) {
      long fullAt = settings.fullAt(window);
      if (fullAt > time) {
        return fullAt;
      }
      if (window.span().end() > mergedUpTo) {
        mergedUpTo = window.span().end();
        windowThread.execute(() -> run(window.family(), window.family()::compact));
      }
    }
    return Store.NEVER;
  }

  /** The bytes that {@link #dropDeadRows} would rewrite. */
  long bytesWithDeadRows(Database database) {
    long[] bytes = {0};
    for (Family family : database.compacted()) {
      run(family, () -> bytes[0] += family.mayHoldDeadRows() ? family.bytes() : 0);
    }
    return bytes[0];
  }

  /** Whether a split may have left rows of its other half, which may since have been deleted. */
  boolean holdsOtherHalf(Database database) {
    boolean[] swept = {false};
    run(database.rows, () -> swept[0] = database.rows.get(Sweep.KEY.bytes()) == null);
    return !swept[0];
  }

  /** Lets {@code reader} scan the rows that never expire. Says whether all could be read. */
  boolean read(Database database, Consumer<StoredRows> reader) {
    boolean[] whole = {true};
    try {
      reader.accept(
          (prefix, visitor) -> {
            byte[] from = prefix.toBytes();
            byte[] to = new Key(from).endOfPrefix().bytes();
            whole[0] &= run(database.rows, () -> database.rows.scan(from, to, false, visitor));
          });
    } catch (MalformedException unreadable) {
      return false;
    }
    return whole[0];
  }

  /**
   * Rewrites, on this thread, all that may hold a replaced or deleted row, and deletes the journal
   * files that {@link Expiry} has not reached by {@code time}. Says if it could.
   */
  boolean dropDeadRows(Database database, long time) {
    if (bytesWithDeadRows(database) > 0) {
      database.noteChange();
    }
    boolean all = run(database.journal, () -> JournalFiles.mergeReplacements(database));
    all &= run(database.journal, () -> JournalFiles.deleteOutOfOrder(database, time));
    for (ExpiryWindow window : database.windows()) {
      all &= run(window.family(), window.family()::compact) || !database.windows().contains(window);
    }
    return run(database.rows, database.rows::compact) && all;
  }

  private void tidyJournal(Database database) throws RocksDBException {
    JournalFiles.mergeReplacements(database);
    JournalFiles.joinSmallFiles(database, settings.limits.erasePeriodMillis());
  }

  private boolean run(Family family, Family.Work work) {
    try {
      return family.use(work);
    } catch (RocksDBException e) {
      failed.accept(e);
      return false;
    } finally {
      released.run();
    }
  }
}
