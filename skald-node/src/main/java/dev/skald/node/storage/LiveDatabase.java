package dev.skald.node.storage;

import static java.util.Objects.requireNonNull;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
  private static final byte[] JOURNAL_START = {Store.JOURNAL_TABLE};
  private static final byte[] JOURNAL_END = {Store.JOURNAL_TABLE + 1};
  private static final byte[] END = {Database.OWN_TABLE};

  private final StoreFolder folder;
  private final RocksSettings settings;
  private final KeyFilter filter;

  /** Null only if no database could be created or opened at all. */
  private @Nullable Database database;

  private boolean writable;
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
    writable = writable && !folder.hasRoom();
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
    boolean absent =
        empty
            || key[0] == Database.OWN_TABLE
            || (key[0] != Store.JOURNAL_TABLE && filter.rulesOut(key));
    try {
      return absent ? null : open().get(key);
    } catch (RocksDBException e) {
      throw unreadable(e);
    }
  }

  synchronized void scan(byte[] from, byte[] to, Store.RowVisitor visitor) {
    byte[] start = from;
    try {
      // The journal's table lies between the others, in a column family of its own.
      for (byte[] bound : new byte[][] {JOURNAL_START, JOURNAL_END, END}) {
        byte[] end = Arrays.compareUnsigned(to, bound) < 0 ? to : bound;
        if (!empty && Arrays.compareUnsigned(start, end) < 0) {
          boolean journal = Arrays.equals(bound, JOURNAL_END);
          Database current = open();
          if (!current.scan(journal ? current.journal : current.rows, start, end, true, visitor)) {
            return;
          }
          start = end;
        }
      }
    } catch (RocksDBException e) {
      throw unreadable(e);
    }
  }

  boolean damaged() {
    return damaged;
  }

  /** Notes a failure if it shows damage, and says whether it does. */
  boolean noteDamage(Exception failure) {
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

  /** Whatever the cause, a replica that can't read its rows can't go on with them. */
  private DamagedException unreadable(RocksDBException failure) {
    if (!noteDamage(failure)) {
      damaged = true;
      LOG.error("{} can't be read: {}", folder.path, failure.getMessage());
    }
    return new DamagedException(folder.path + " can't be read: " + failure.getMessage(), failure);
  }
}
