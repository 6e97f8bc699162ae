package dev.skald.node.storage;

import static java.util.Objects.requireNonNull;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The database that a store reads from now. Any thread may read. Only the store's thread writes to
 * it or replaces it, and the lock keeps the replacing from happening under a read.
 */
final class LiveDatabase {
  private static final Logger LOG = LoggerFactory.getLogger(LiveDatabase.class);
  private static final long SHORTAGE_RETRY_NANOS = 250_000_000;
  private static final long RENEWAL_RETRY_NANOS = 1_000_000;

  private interface Query<T> {
    @Nullable T ask(Database database) throws RocksDBException;
  }

  private final StoreFolder folder;
  private final RocksSettings settings;
  private final KeyFilters filters;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private final Lock reading = lock.readLock();
  private final Lock replacing = lock.writeLock();

  /** Null only if no database could be created or opened at all. */
  private volatile @Nullable Database database;

  private volatile boolean writable;
  private volatile boolean renewing;
  private volatile boolean empty;
  private volatile boolean stopped;
  private volatile boolean damaged;

  LiveDatabase(StoreFolder folder, RocksSettings settings) {
    this.folder = folder;
    this.settings = settings;
    filters = new KeyFilters(settings.filterMemory);
  }

  /** Opens what is there. On a full disk that may be for reading only, or nothing yet. */
  Position start(boolean onlyCopy) throws IOException, RocksDBException {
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
      discard();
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

  /** The database as it is, which may be open for reading only. */
  @Nullable Database current() {
    return database;
  }

  boolean isEmpty() {
    return empty;
  }

  boolean writable() {
    return writable;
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

  /**
   * Opens the database again, which is the only way to have RocksDB start a new manifest. The old
   * one names the first and last key of every file there has been. A read-only instance serves
   * reads meanwhile.
   */
  void renew() throws IOException, RocksDBException {
    forWriting().stopCompacting();
    writable = false;
    renewing = true;
    try {
      switchTo(openStandIn());
      switchTo(new Database(folder.path, settings, Database.Mode.WRITE, filters));
      writable = true;
    } finally {
      renewing = false;
    }
  }

  private Database openStandIn() throws RocksDBException {
    try {
      return new Database(folder.path, settings, Database.Mode.READ, filters);
    } catch (RocksDBException e) {
      // A compaction that was just ending may have deleted a file. A second time, it is no race.
      requireNonNull(database).rocks.cancelAllBackgroundWork(true);
      return new Database(folder.path, settings, Database.Mode.READ, filters);
    }
  }

  private void switchTo(Database next) {
    Database old = requireNonNull(database);
    database = next;
    awaitReads();
    old.close();
  }

  /** Returns once every read that has begun is over. */
  @SuppressWarnings("LockNotBeforeTry") // Nothing is done under the lock.
  void awaitReads() {
    replacing.lock();
    replacing.unlock();
  }

  /** Sets the contents aside. */
  void discard() throws IOException {
    stopCompacting();
    replacing.lock();
    try {
      close();
      filters.forget();
      folder.setAside();
      empty = true;
      damaged = false;
    } finally {
      replacing.unlock();
    }
  }

  Position position() throws RocksDBException {
    Database open = database;
    return open == null ? Position.NONE : open.position();
  }

  /** Whether there is certainly no such row. It never waits. */
  boolean rulesOut(byte[] key) {
    Database open = database;
    return empty || (open != null && open.rulesOut(key));
  }

  byte @Nullable [] get(byte[] key) {
    return read(open -> open.get(key));
  }

  /** Null stands for a row that is absent, but also for one in a window or that can't be read. */
  List<byte[]> getEach(List<byte[]> keys) {
    List<byte[]> values = read(open -> open.rocks.multiGetAsList(keys));
    return values != null ? values : Collections.nCopies(keys.size(), null);
  }

  void scan(byte[] from, byte[] to, Store.RowVisitor visitor) {
    byte[][] visited = {null};
    Store.RowVisitor remembering =
        (key, value) -> {
          visited[0] = key;
          return visitor.visit(key, value);
        };
    read(
        open -> {
          byte[] last = visited[0];
          open.scan(last == null ? from : Arrays.copyOf(last, last.length + 1), to, remembering);
          return true;
        });
  }

  /** The files of the tables in use, or none if they can't be listed now. */
  List<Path> tables() {
    reading.lock();
    try {
      Database open = database;
      List<String> files = open == null ? List.of() : open.rocks.getLiveFiles(false).files;
      return files.stream()
          .filter(name -> name.endsWith(".sst"))
          .map(name -> Path.of(folder.path + name))
          .toList();
    } catch (RocksDBException e) {
      LOG.warn("{} can't list its tables: {}", folder.path, e.getMessage());
      return List.of();
    } finally {
      reading.unlock();
    }
  }

  boolean damaged() {
    return damaged;
  }

  boolean stopped() {
    return stopped;
  }

  /** Notes a failure if it shows damage, and says whether it does. */
  boolean noteDamage(Exception failure) {
    if (Database.isMissingFile(failure) && (database != null || empty)) {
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

  /** Asks compactions to end, from any thread, so that nothing keeps the node from stopping. */
  void cancelCompactions() {
    reading.lock();
    try {
      Database open = database;
      if (open != null) {
        open.rocks.cancelAllBackgroundWork(false);
      }
    } finally {
      reading.unlock();
    }
  }

  void stop() {
    stopCompacting();
    replacing.lock();
    try {
      stopped = true;
      close();
      filters.forget();
    } finally {
      replacing.unlock();
    }
  }

  /** This can take a while, so it comes before the lock that holds reads up. */
  private void stopCompacting() {
    Database open = database;
    if (open != null) {
      open.stopCompacting();
    }
  }

  private void close() {
    Database open = database;
    database = null;
    writable = false;
    if (open != null) {
      open.close();
    }
  }

  private void reopen() throws IOException, RocksDBException {
    Path replaced = null;
    stopCompacting();
    replacing.lock();
    try {
      empty = !folder.isStaged() && !Files.exists(folder.path);
      if (empty) {
        folder.stageEmpty(settings);
      }
      close();
      if (folder.isStaged()) {
        filters.forget();
        replaced = folder.switchToStaged();
        damaged = false;
      }
      empty = false;
      Ingestion.withdrawIfFailed(folder.path, settings);
      openBestWay();
      Ingestion.clearMarks(folder.path);
    } finally {
      replacing.unlock();
      if (replaced != null) {
        Folders.deleteScratch(replaced);
      }
    }
  }

  private void openBestWay() throws RocksDBException {
    try {
      database = new Database(folder.path, settings, Database.Mode.WRITE, filters);
      writable = true;
    } catch (RocksDBException e) {
      if (!Database.isDamage(e)) {
        database = new Database(folder.path, settings, Database.Mode.READ, filters);
      }
      throw e;
    }
  }

  /** Gives null if the store is empty. */
  private <T> @Nullable T read(Query<T> query) {
    while (true) {
      long wait;
      reading.lock();
      try {
        if (stopped) {
          throw new ClosedException();
        }
        Database open = database;
        return empty ? null : query.ask(open != null ? open : openForReading());
      } catch (RocksDBException e) {
        wait = renewing ? RENEWAL_RETRY_NANOS : waitAfter(e);
      } finally {
        reading.unlock();
      }
      LockSupport.parkNanos(wait);
    }
  }

  private synchronized Database openForReading() throws RocksDBException {
    Database open = database;
    if (open == null) {
      open = new Database(folder.path, settings, Database.Mode.READ, filters);
      database = open;
    }
    return open;
  }

  /**
   * Says how long to wait out a shortage of files or memory, and throws for any other failed read.
   * A shortage can strike every node at once, so it must not pass for damage and have replicas
   * discarded.
   */
  private long waitAfter(RocksDBException failure) {
    String message = String.valueOf(failure.getMessage());
    if (message.contains("Too many open files") || message.contains("Cannot allocate memory")) {
      LOG.error("{} can't be read for now, so its loop waits: {}", folder.path, message);
      return SHORTAGE_RETRY_NANOS;
    }
    if (!noteDamage(failure)) {
      damaged = true;
      LOG.error("{} can't be read: {}", folder.path, message);
    }
    throw new DamagedException(folder.path + " can't be read: " + message, failure);
  }

  /** The store was read after it had been closed. */
  static final class ClosedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    ClosedException() {
      super("the store is closed");
    }
  }
}
