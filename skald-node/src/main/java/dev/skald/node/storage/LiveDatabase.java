package dev.skald.node.storage;

import static java.util.Objects.requireNonNull;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The database that a store reads from now. The store's thread replaces it after a failure or a
 * snapshot, and the lock keeps that from happening under a read on the loop.
 */
final class LiveDatabase {
  private static final Logger LOG = LoggerFactory.getLogger(LiveDatabase.class);
  private static final long SHORTAGE_RETRY_NANOS = 250_000_000;

  private final StoreFolder folder;
  private final RocksSettings settings;
  private final KeyFilter filter;

  /** Null only if no database could be created or opened at all. */
  private @Nullable Database database;

  private volatile boolean writable;
  private boolean empty;
  private boolean stopped;
  private volatile boolean damaged;

  LiveDatabase(StoreFolder folder, RocksSettings settings, KeyFilter filter) {
    this.folder = folder;
    this.filter = filter;
    this.settings = settings;
  }

  /** Opens what is there. On a full disk that may be for reading only, or nothing yet. */
  synchronized Position start(boolean onlyCopy) throws IOException, RocksDBException {
    try {
      reopen();
      return position();
    } catch (IOException | RocksDBException e) {
      if (empty || !Database.isDamage(e)) {
        if (database == null && !empty) {
          throw e;
        }
        return position();
      }
      if (onlyCopy) {
        throw e;
      }
      LOG.error(
          "DAMAGE in {}: {}. It is set aside, and peers will supply it",
          folder.path,
          e.getMessage());
      close();
      folder.setAside();
      return start(false);
    }
  }

  /** Gives the database, opened again if a failure left it unfit for writing. */
  Database forWriting() throws IOException, RocksDBException {
    if (!writable) {
      reopen();
    }
    return requireNonNull(database);
  }

  /** RocksDB refuses writes after some failures, and Java has no call to resume it. */
  void reopenIfStuck() {
    // Opening writes a new manifest, so without room it would only hold up reads.
    if (folder.hasRoom()) {
      writable = false;
    }
  }

  /** Switches to the staged contents. */
  void replace() throws IOException, RocksDBException {
    writable = false;
    reopen();
  }

  /** Sets the contents aside. */
  synchronized void discard() throws IOException {
    close();
    folder.setAside();
    empty = true;
    damaged = false;
  }

  synchronized Position position() throws RocksDBException {
    return database == null ? Position.NONE : database.position();
  }

  synchronized byte @Nullable [] get(byte[] key) {
    boolean absent = isAbsent(key);
    while (true) {
      try {
        return absent ? null : open().get(key);
      } catch (RocksDBException e) {
        outwait(e);
      }
    }
  }

  synchronized void getEach(List<byte[]> keys, Store.ValueVisitor visitor) {
    int[] asked = IntStream.range(0, keys.size()).filter(i -> !isAbsent(keys.get(i))).toArray();
    while (asked.length > 0) {
      try {
        List<byte[]> values = open().getEach(Arrays.stream(asked).mapToObj(keys::get).toList());
        for (int i = 0; i < asked.length; i++) {
          if (values.get(i) != null) {
            visitor.visit(asked[i], values.get(i));
          }
        }
        return;
      } catch (RocksDBException e) {
        outwait(e);
      }
    }
  }

  private boolean isAbsent(byte[] key) {
    return empty
        || key[0] == Database.OWN_TABLE
        || (key[0] != Store.JOURNAL_TABLE && filter.rulesOut(key));
  }

  synchronized void scan(byte[] from, byte[] to, Store.RowVisitor visitor) {
    byte[][] visited = {null};
    Store.RowVisitor remembering =
        (key, value) -> {
          visited[0] = key;
          return visitor.visit(key, value);
        };
    while (!empty) {
      try {
        byte[] last = visited[0];
        open().scanAll(last == null ? from : Arrays.copyOf(last, last.length + 1), to, remembering);
        return;
      } catch (RocksDBException e) {
        outwait(e);
      }
    }
  }

  /** The files of the tables in use, or none if they can't be listed now. */
  synchronized List<Path> tables() {
    try {
      List<String> files = database == null ? List.of() : database.rocks.getLiveFiles(false).files;
      return files.stream()
          .filter(name -> name.endsWith(".sst"))
          .map(name -> Path.of(folder.path + name))
          .toList();
    } catch (RocksDBException e) {
      LOG.warn("{} can't list its tables: {}", folder.path, e.getMessage());
      return List.of();
    }
  }

  boolean damaged() {
    return damaged;
  }

  /** Notes a failure if it shows damage, and says whether it does. */
  boolean noteDamage(Exception failure) {
    if (Database.isMissingFile(failure) && openedWell()) {
      // It may have been a temporary file. Opening the store again looks for all of its own.
      writable = false;
      return false;
    }
    boolean damage = Database.isDamage(failure);
    if (damage && !damaged) {
      damaged = true;
      LOG.error("DAMAGE in {}: {}", folder.path, failure.getMessage());
    }
    return damage;
  }

  synchronized void stop() {
    close();
    stopped = true;
  }

  private synchronized boolean openedWell() {
    return database != null || empty;
  }

  private void close() {
    if (database != null) {
      database.close();
      database = null;
    }
    writable = false;
  }

  private void reopen() throws IOException, RocksDBException {
    Path replaced = null;
    try {
      synchronized (this) {
        empty = !folder.isStaged() && !Files.exists(folder.path);
        if (empty) {
          folder.stageEmpty(settings);
        }
        close();
        if (folder.isStaged()) {
          filter.forget();
          replaced = folder.switchToStaged();
          damaged = false;
        }
        empty = false;
        Ingestion.withdrawIfFailed(folder.path, settings);
        openBestWay();
      }
    } finally {
      if (replaced != null) {
        Folders.deleteScratch(replaced);
      }
    }
  }

  private void openBestWay() throws RocksDBException {
    try {
      database = new Database(folder.path, settings, Database.Mode.WRITE);
      writable = true;
    } catch (RocksDBException e) {
      if (!Database.isDamage(e)) {
        database = new Database(folder.path, settings, Database.Mode.READ);
      }
      throw e;
    }
  }

  private Database open() throws RocksDBException {
    if (stopped) {
      throw new IllegalStateException("the store is closed");
    }
    if (database == null) {
      database = new Database(folder.path, settings, Database.Mode.READ);
    }
    return database;
  }

  /**
   * Waits out a shortage of files or memory, and throws for any other failed read. A shortage can
   * strike every node at once, so it must not pass for damage and have replicas discarded.
   */
  private void outwait(RocksDBException failure) {
    String message = String.valueOf(failure.getMessage());
    if (message.contains("Too many open files") || message.contains("Cannot allocate memory")) {
      LOG.error("{} can't be read for now, so its loop waits: {}", folder.path, message);
      LockSupport.parkNanos(SHORTAGE_RETRY_NANOS);
      return;
    }
    if (!noteDamage(failure)) {
      damaged = true;
      LOG.error("{} can't be read: {}", folder.path, message);
    }
    throw new DamagedException(folder.path + " can't be read: " + message, failure);
  }
}
