package dev.skald.core.shard;

import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;

/**
 * Deletes the data of a replica that has left. The log goes first, or a crash could leave it
 * looking as if it had lost its store. But clearing a log takes a write, so if that fails as on a
 * full disk, the store goes first and makes the room.
 */
final class Deletion {
  private final int shard;
  private final Loop loop;
  private final Storage storage;
  private final Log log;
  private final Runnable done;
  private boolean storeGoing;
  private boolean storeGone;

  Deletion(int shard, Loop loop, Storage storage, Runnable done) {
    this.shard = shard;
    this.loop = loop;
    this.storage = storage;
    this.done = done;
    log = storage.openLog(shard, loop);
  }

  void begin() {
    log.clear(0);
    log.setRebuilding(false);
    log.onSynced(this::advance);
  }

  /** Call it now and then, too. */
  void advance() {
    boolean logGone = log.synced() >= log.written();
    if (!storeGoing && (logGone || (log.trouble() != null && storage.full()))) {
      storeGoing = true;
      storage.openStore(shard, loop);
      storage.dropStore(
          shard,
          loop,
          () -> {
            storeGone = true;
            advance();
          });
    } else if (storeGone && logGone) {
      storeGone = false;
      log.onSynced(() -> {});
      done.run();
    }
  }
}
