package dev.skald.node.storage;

import dev.skald.core.port.Position;
import dev.skald.core.state.StoredRows;
import dev.skald.node.storage.folder.Reserve;
import dev.skald.node.storage.rocks.BlockUpkeep;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.Expiry;
import dev.skald.node.storage.rocks.RocksSettings;
import dev.skald.node.storage.rocks.TableWriter;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a store must do whether or not it gets checkpoints: deleting what has expired, learning its
 * keys, merging indexes and full windows, and erasing. None of it changes what the store's user may
 * read.
 */
final class Upkeep {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
  private static final long PERIOD_MILLIS = 1000;
  private static final long POLL_MILLIS = 20;
  private static final int MOST_SPENT_NOTES = 1024;

  final CheckpointWriter writer;

  private final StoreFolder folder;
  private final LiveDatabase live;
  private final StorageThreads threads;
  private final Reserve reserve;
  private final Executor worker;
  private final Expiry expiry;
  private final Compactor compactor;
  private final BlockUpkeep blocks;
  private final AtomicBoolean queued = new AtomicBoolean();

  /** The latest time that has certainly passed. Only the loop sets it. */
  private volatile long time;

  /** Until then there is nothing to do, unless the contents change. */
  private volatile long quietUntil;

  private long lastRun;

  /** {@code worker} is the store's thread. */
  Upkeep(
      StoreFolder folder,
      LiveDatabase live,
      RocksSettings settings,
      StorageThreads threads,
      Reserve reserve,
      Executor worker) {
    this.folder = folder;
    this.live = live;
    this.threads = threads;
    this.reserve = reserve;
    this.worker = worker;
    expiry = new Expiry(live::awaitReads);
    compactor = new Compactor(settings, threads, this::compactionFailed, this::familyReleased);
    TableWriter.Buffers buffers = new TableWriter.Buffers();
    writer = new CheckpointWriter(folder, settings, threads.builders, expiry, compactor, buffers);
    blocks = new BlockUpkeep(settings, buffers, folder::newScratchPath, live::awaitReads);
  }

  long time() {
    return time;
  }

  /** Takes a time that has certainly passed, on the loop. */
  void advance(long passed) {
    time = Math.max(time, passed);
  }

  void keepFrom(long kept) {
    expiry.keepFrom(kept);
  }

  /** Has the store's thread run its chores if they are due. It is for the loop. */
  void tick() {
    if (time >= Math.max(lastRun + PERIOD_MILLIS, quietUntil)
        && queued.compareAndSet(false, true)) {
      lastRun = time;
      worker.execute(
          () -> {
            queued.set(false);
            attempt(this::runDue);
          });
    }
  }

  void contentsChanged() {
    quietUntil = 0;
  }

  /** Gives up the work that is under way. The store's thread must do no more. */
  void close() {
    blocks.close();
  }

  /** It is for the store's thread, and works on a full disk too. */
  void deleteExpired() throws IOException, RocksDBException {
    Database database = live.current();
    long now = time;
    if (database == null || !expiry.due(database, now)) {
      return;
    }
    long firstEnd = database.nextWindowEnd();
    if (folder.hasRoom()) {
      expiry.run(live.forWriting(), now);
    } else {
      reserve.lend(
          () -> {
            live.reopenIfStuck();
            expiry.run(live.forWriting(), now);
          });
    }
    Database after = live.current();
    if (after != null && after.nextWindowEnd() != firstEnd) {
      after.filters.unsave(after);
    }
  }

  /** How much {@link #erase} would rewrite. */
  long bytesToErase() {
    Database database = live.current();
    return database == null ? 0 : compactor.bytesWithDeadRows(database);
  }

  /** See {@link Expiry#oldestKeptUntil}. */
  long oldestKeptUntil() {
    Database database = live.current();
    return database == null ? Long.MAX_VALUE : expiry.oldestKeptUntil(database, time);
  }

  /** See {@link Compactor#holdsOtherHalf}. */
  boolean holdsOtherHalf() {
    Database database = live.current();
    return database == null ? !live.isEmpty() : compactor.holdsOtherHalf(database);
  }

  /** See {@link Compactor#read}. */
  boolean read(Consumer<StoredRows> reader) {
    Database database = live.current();
    return database == null ? live.isEmpty() : compactor.read(database, reader);
  }

  /** Takes every replaced or deleted row out of the files, on this thread. Says if it could. */
  boolean erase() {
    Database database = live.current();
    if (database == null) {
      return live.isEmpty();
    }
    if (!live.writable() || !compactor.dropDeadRows(database, time)) {
      return false;
    }
    CompletableFuture<Boolean> renewed = new CompletableFuture<>();
    worker.execute(
        () ->
            renewed.complete(
                attempt(this::eraseFilters) && (!database.changed() || attempt(live::renew))));
    while (!renewed.isDone() && threads.pause(POLL_MILLIS)) {
      // A node that is stopping drops the task.
    }
    return renewed.getNow(false);
  }

  private void eraseFilters() throws IOException, RocksDBException {
    Database database = live.forWriting();
    database.filters.erase(database);
    contentsChanged();
  }

  private void runDue() throws IOException, RocksDBException {
    deleteExpired();
    if (live.current() == null || !folder.hasRoom()) {
      blocks.close();
      return;
    }
    Database database = live.forWriting();
    database.filters.refresh(database);
    if (database.format() == Database.FORMAT_WITHOUT_WINDOWS) {
      writer.moveRowsIntoWindows(database, time);
    } else if (expiry.spentNotes().size() > MOST_SPENT_NOTES) {
      Position unchanged = database.position();
      writer.save(database, visitor -> {}, unchanged, time);
    }
    long nextMerge = compactor.mergeFullWindows(database, time);
    boolean merging = blocks.step(database, time);
    if (!merging && database.filters.settled() && database.format() == Database.FORMAT) {
      quietUntil = Math.min(nextMerge, expiry.next(database));
    }
  }

  /** Tries work once, and says whether it succeeded. A later run or pass mends a failure. */
  private boolean attempt(Reserve.Work work) {
    if (live.damaged() || live.stopped()) {
      return false;
    }
    try {
      work.run();
      return true;
    } catch (IOException | RocksDBException e) {
      if (!live.noteDamage(e)) {
        LOG.warn("{} can't be tidied now: {}", folder.path, e.toString());
        live.reopenIfStuck();
      }
      return false;
    }
  }

  /** Expiry passes over a family that is in use, and time may not move on to bring a new run. */
  private void familyReleased() {
    worker.execute(() -> attempt(this::deleteExpired));
  }

  private void compactionFailed(RocksDBException failure) {
    Status.Code code = failure.getStatus() == null ? null : failure.getStatus().getCode();
    if (code != Status.Code.ShutdownInProgress && !live.noteDamage(failure)) {
      // Java has no name for the status of a compaction that would not fit on the disk.
      String reason = code == Status.Code.Undefined ? "too little room" : failure.getMessage();
      LOG.warn("A compaction of {} failed: {}", folder.path, reason);
      live.reopenIfStuck();
    }
  }
}
