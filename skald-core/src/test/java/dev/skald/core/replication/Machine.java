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
  boolean diskFull;
  boolean diskStuck;
  long unreadable = -1;

  /** Whether the disk has gone back in time and the replica has not yet caught up. */
  boolean recovering;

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
