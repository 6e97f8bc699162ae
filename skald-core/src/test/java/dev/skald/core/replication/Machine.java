package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;

/** What outlasts a simulated process: its disk, and the disk's ailments. */
final class Machine {
  /** A copy of the disk. */
  record Backup(MemoryLog.Contents log, MemoryStore.Contents store) {
    static Backup empty() {
      return new Backup(new MemoryLog.Contents(), MemoryStore.Contents.EMPTY);
    }
  }

  MemoryLog.Contents logged = MemoryLog.Contents.formatted();
  MemoryStore.Contents stored = MemoryStore.Contents.EMPTY;
  int diskMicros = 300;

  /** How long an export takes to give its first chunk, as it first verifies the table. */
  long verifyMicros;

  boolean diskFull;
  boolean diskStuck;
  boolean mayStartEmpty;
  long unreadable = -1;

  /** Whether the disk has gone back in time and the replica has not yet caught up. */
  boolean recovering;

  /** Puts back the file that is missing, if one is and the replica has not joined without it. */
  Runnable missing;

  /** Takes the store away, if the log can tell. */
  void loseStore(MemoryStore.Contents older) {
    if (logged.first() > older.position().index() + 1) {
      MemoryStore.Contents whole = stored;
      lose(() -> stored = whole);
      stored = older;
    }
  }

  /** Takes the log away. A node that finds none marks its replicas. */
  void loseLog() {
    MemoryLog.Contents whole = logged;
    lose(() -> logged = whole);
    logged = new MemoryLog.Contents();
    logged.rebuilding = true;
  }

  /** Puts an older log in place of the true one, if the store can tell. */
  void rollBackLog(MemoryLog.Contents older) {
    if (older.last() > 0
        && Math.max(older.last(), older.expectedSnapshot) < stored.position().index()) {
      loseLog();
      logged = older.copy();
    }
  }

  private void lose(Runnable putBack) {
    missing = putBack;
    recovering = true;
  }

  Backup backUp() {
    return new Backup(logged.copy(), stored);
  }

  void restore(Backup backup) {
    logged = backup.log().copy();
    stored = backup.store();
    recovering = true;
  }

  boolean holds(Position position) {
    Log.Entry entry = logged.entries.get(position.index());
    return (entry != null && entry.term() == position.term())
        || stored.position().index() >= position.index();
  }
}
