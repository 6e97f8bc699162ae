package dev.skald.node.storage.rocks;

import java.util.List;
import org.rocksdb.RocksDBException;

/**
 * Deletes a store's expired files, on the store's thread. It needs no checkpoint, and no commit.
 */
public final class Expiry {
  private final Runnable awaitReads;

  /** No journal file expires until this has passed. */
  private long nextJournalExpiry = Long.MIN_VALUE;

  private List<byte[]> spentNotes = List.of();
  private volatile long keptFrom = Long.MAX_VALUE;

  /** {@code awaitReads} returns once every read that has begun is over. */
  public Expiry(Runnable awaitReads) {
    this.awaitReads = awaitReads;
  }

  /** See {@link dev.skald.core.port.Store#keepFrom}. Any thread may call it. */
  public void keepFrom(long time) {
    keptFrom = time;
  }

  /** What that time is to the rows in windows. */
  public long forWindows(long time) {
    return Math.min(time, keptFrom);
  }

  /**
   * When the oldest window that is still kept is due to go. A raised retention puts that off, but a
   * replica that keeps everything for want of knowing better is just late.
   */
  public long oldestKeptUntil(Database database, long time) {
    long end = database.nextWindowEnd();
    long kept = keptFrom;
    return kept == 0 || end == Long.MAX_VALUE ? end : end + Math.max(0, time - kept);
  }

  /** Whether {@link #run} would delete anything. It writes nothing. */
  public boolean due(Database database, long time) throws RocksDBException {
    if (time > nextJournalExpiry) {
      JournalFiles.Expired expired = JournalFiles.findExpired(database, time);
      if (!expired.notes().isEmpty()) {
        return true;
      }
      nextJournalExpiry = expired.next();
    }
    return database.nextWindowEnd() <= forWindows(time);
  }

  /** Nothing more expires until then. */
  public long next(Database database) {
    return Math.min(nextJournalExpiry, database.nextWindowEnd());
  }

  public void run(Database database, long time) throws RocksDBException {
    database.dropWindows(forWindows(time), awaitReads);
    if (time > nextJournalExpiry) {
      database.journal.useIfFree(() -> deleteJournalFiles(database, time));
    }
  }

  private void deleteJournalFiles(Database database, long time) throws RocksDBException {
    JournalFiles.Expired expired = JournalFiles.findExpired(database, time);
    JournalFiles.delete(database, expired);
    // A file at level 0 was passed over, and may need its note once it has been merged.
    if (database.journal.filesAtLevel0() == 0) {
      spentNotes = expired.notes().stream().flatMap(List::stream).toList();
      nextJournalExpiry = expired.next();
    }
  }

  /** The notes of deleted files, which the next checkpoint should delete. */
  public List<byte[]> spentNotes() {
    return spentNotes;
  }

  /** Must follow each checkpoint, and any replacement of the store's contents. */
  public void contentsChanged() {
    spentNotes = List.of();
    nextJournalExpiry = Long.MIN_VALUE;
  }
}
