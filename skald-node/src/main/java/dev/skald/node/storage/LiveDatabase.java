package dev.skald.node.storage;

import static java.util.Objects.requireNonNull;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.rocks.DamagedFilesException;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.Ingestion;
import dev.skald.node.storage.rocks.KeyFilters;
import dev.skald.node.storage.rocks.ManifestSwitch;
import dev.skald.node.storage.rocks.RocksSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The database that a store reads from now. Any thread may read. Only the store's thread writes to
 * it or replaces it, and the lock keeps the replacing from happening under a read.
 *
 * <p>The replica above it goes on while it is closed and opened again. So every opening must find
 * all that has been saved, and only {@link #start} and {@link #discard} can leave it empty.
 */
final class LiveDatabase {
  private static final Logger LOG = LoggerFactory.getLogger(LiveDatabase.class);
  private static final long FIRST_RETRY_NANOS = 1_000_000;

  /** A loop's other shards wait while a read is tried again, for twice this in all. */
  private static final long LAST_RETRY_NANOS = 128_000_000;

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

  private volatile Position saved = Position.NONE;

  /** Repeats the last read that was given up without proof of damage. */
  private volatile @Nullable Query<?> failedRead;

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
  void start(boolean onlyCopy) throws IOException, RocksDBException {
    empty = folder.isVacant();
    try {
      reopen();
    } catch (IOException | RocksDBException e) {
      if (!empty && !onlyCopy && Database.isDamage(e) && folder.isInPlace()) {
        LOG.error(
            "DAMAGE in {}: {}. It is set aside, and peers will supply it",
            folder.path,
            e.getMessage());
        discard();
        start(false);
      } else if (!empty && (database == null || Database.isDamage(e))) {
        throw e;
      }
    }
    Database open = database;
    saved = open == null ? Position.NONE : open.position();
  }

  /** How far the durable contents go. */
  Position saved() {
    return saved;
  }

  void noteSaved(Position position) {
    saved = position;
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

  /** Switches to the staged contents, which go as far as {@code position}. */
  void replace(Position position) throws IOException, RocksDBException {
    saved = position;
    empty = false;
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
      switchTo(open(Database.Mode.READ));
      becomeWritable();
    } catch (IOException | RocksDBException e) {
      // This proves nothing: a compaction that was just ending may have deleted a file.
      LOG.debug("{} is opened again while reads wait", folder.path, e);
      reopen();
    } finally {
      renewing = false;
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
      saved = Position.NONE;
      failedRead = null;
      empty = true;
      damaged = false;
    } finally {
      replacing.unlock();
    }
  }

  /** Whether there is certainly no such row. It never waits. */
  boolean rulesOut(byte[] key) {
    Database open = database;
    return empty || (open != null && open.rulesOut(key));
  }

  /** The same for several keys of one table. */
  boolean[] rulesOut(byte[][] keys) {
    Database open = database;
    if (open != null && !empty) {
      return open.rulesOut(keys);
    }
    boolean[] absent = new boolean[keys.length];
    Arrays.fill(absent, empty);
    return absent;
  }

  byte @Nullable [] get(byte[] key) {
    Query<byte[]> query = open -> open.get(key);
    return read(query, query);
  }

  /** Null stands for a row that is absent, but also for one in a window or that can't be read. */
  List<byte[]> getEach(List<byte[]> keys) {
    Query<List<byte[]>> query = open -> open.rocks.multiGetAsList(keys);
    List<byte[]> values = read(query, query);
    return values != null ? values : Collections.nCopies(keys.size(), null);
  }

  void scan(byte[] from, byte[] to, Store.RowVisitor visitor) {
    byte[][] visited = {null};
    Store.RowVisitor remembering =
        new Store.RowVisitor() {
          @Override
          public boolean visit(byte[] key, byte[] value) {
            visited[0] = key;
            return visitor.visit(key, value);
          }

          @Override
          public boolean passedDeleted(byte[] reached) {
            return visitor.passedDeleted(reached);
          }
        };
    Function<Store.RowVisitor, Query<Boolean>> goOn =
        next ->
            open -> {
              byte[] last = visited[0];
              open.scan(last == null ? from : Arrays.copyOf(last, last.length + 1), to, next);
              return true;
            };
    read(goOn.apply(remembering), goOn.apply((key, value) -> false));
  }

  boolean unreadable() {
    return failedRead != null;
  }

  /** Whether the read that last failed works now. It may find damage instead. */
  boolean readsAgain() {
    Query<?> probe = failedRead;
    try {
      if (probe != null) {
        read(probe, probe);
      }
      failedRead = null;
      return true;
    } catch (DamagedException stillFails) {
      return false;
    }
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

  /**
   * Notes a failure if it, or a look at the files, proves damage, and says whether it does. A
   * shortage, an I/O error or a renamed folder can strike every node at once, and must not have
   * replicas discarded.
   */
  boolean noteDamage(Exception failure) {
    Exception proof = Database.isDamage(failure) ? failure : lookForMissingFile();
    if (proof == null || !folder.isInPlace()) {
      return false;
    }
    if (!damaged) {
      damaged = true;
      LOG.error("DAMAGE in {}: {}", folder.path, proof.getMessage());
    }
    return true;
  }

  private @Nullable DamagedFilesException lookForMissingFile() {
    reading.lock();
    try {
      Database open = database;
      if (open != null && !renewing) {
        open.requireFiles();
      }
      return null;
    } catch (IOException e) {
      return e instanceof DamagedFilesException proof ? proof : null;
    } finally {
      reading.unlock();
    }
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

  /** Closes the database, and opens it from its files. It may be left open for reading only. */
  void reopen() throws IOException, RocksDBException {
    Path replaced = folder.newScratchPath();
    writable = false;
    stopCompacting();
    replacing.lock();
    try {
      close();
      if (empty) {
        folder.makeEmpty(settings);
      }
      openForReading(replaced);
      empty = false;
      becomeWritable();
    } finally {
      replacing.unlock();
      Folders.deleteScratch(replaced);
    }
  }

  /** Finishes what a failure left half done. Contents that are replaced go to {@code replaced}. */
  private Database openForReading(Path replaced) throws IOException, RocksDBException {
    if (folder.isStaged()) {
      filters.forget();
      damaged = false;
      folder.switchToStaged(replaced);
    }
    Ingestion.withdrawIfFailed(folder.path, settings);
    ManifestSwitch.undoIfFailed(folder.path, settings);
    Database open = open(Database.Mode.READ);
    database = open;
    return open;
  }

  /** Takes the place of a read-only instance, which has shown that the files are whole. */
  private void becomeWritable() throws IOException, RocksDBException {
    folder.sync();
    switchTo(open(Database.Mode.WRITE));
    Ingestion.clearMarks(folder.path);
    writable = true;
  }

  private Database open(Database.Mode mode) throws IOException, RocksDBException {
    return Database.openWhole(folder.path, settings, mode, filters, saved);
  }

  /**
   * Gives null if the store is empty.
   *
   * @param probe reads what {@code query} failed to, with no effect, for {@link #readsAgain}
   */
  private <T> @Nullable T read(Query<T> query, Query<?> probe) {
    for (long wait = FIRST_RETRY_NANOS; ; LockSupport.parkNanos(wait)) {
      reading.lock();
      try {
        if (stopped) {
          throw new ClosedException();
        }
        Database open = database;
        return empty ? null : query.ask(open != null ? open : openForReaders());
      } catch (IOException | RocksDBException e) {
        if (renewing) {
          continue;
        }
        String problem = folder.path + " can't be read: " + e.getMessage();
        if (noteDamage(e)) {
          throw new DamagedException(problem, e);
        } else if (wait >= LAST_RETRY_NANOS) {
          LOG.error("{}", problem);
          failedRead = probe;
          throw DamagedException.unproven(problem, e);
        }
        wait *= 2;
      } finally {
        reading.unlock();
      }
    }
  }

  private synchronized Database openForReaders() throws IOException, RocksDBException {
    Database open = database;
    if (open != null) {
      return open;
    }
    Path replaced = folder.newScratchPath();
    try {
      return openForReading(replaced);
    } finally {
      Folders.deleteScratch(replaced);
    }
  }

  /** The store was read after it had been closed. */
  static final class ClosedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    ClosedException() {
      super("the store is closed");
    }
  }
}
