package dev.skald.node.storage;

import dev.skald.core.port.DamagedException;
import dev.skald.node.storage.rocks.RocksSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.rocksdb.RocksDBException;

/**
 * Slowly reads every table that the node stores. RocksDB checks only what it reads, so damage to
 * cold rows could otherwise wait until every copy had some.
 */
final class Scrubber {
  private static final Duration FIRST_WAIT = Duration.ofHours(1);
  private static final Duration REST = Duration.ofDays(1);
  private static final int BYTES_A_MILLISECOND = 8 << 10;

  private final Collection<RocksStore> stores;
  private final RocksSettings settings;
  private final StorageThreads threads;

  /** {@code stores} is a live view. */
  Scrubber(Collection<RocksStore> stores, RocksSettings settings, StorageThreads threads) {
    this.stores = stores;
    this.settings = settings;
    this.threads = threads;
  }

  void start() {
    threads.pool("scrub", 1).execute(this::run);
  }

  /** Reads each store's tables once, unless the node stops first. */
  void pass() {
    for (RocksStore store : List.copyOf(stores)) {
      for (Path table : store.tables()) {
        try {
          settings.verify(table);
        } catch (RocksDBException e) {
          store.suspect(table);
        }
        if (!threads.pause(1 + table.toFile().length() / BYTES_A_MILLISECOND)) {
          return;
        }
      }
    }
  }

  /** Reads one store's tables at full speed, and throws DamagedException if one is damaged. */
  void verify(RocksStore store) {
    for (Path table : store.tables()) {
      try {
        settings.verify(table);
      } catch (RocksDBException e) {
        if (Files.exists(table)) { // Or else a compaction has replaced it.
          throw new DamagedException(String.valueOf(e.getMessage()), e);
        }
      }
    }
  }

  private void run() {
    for (Duration wait = FIRST_WAIT; threads.pause(wait.toMillis()); wait = REST) {
      pass();
    }
  }
}
