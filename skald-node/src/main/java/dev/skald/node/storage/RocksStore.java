package dev.skald.node.storage;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.folder.Reserve;
import dev.skald.node.storage.folder.StorageException;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.RocksSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's store. Reads run on its loop, and all else in order on a thread of its own. */
final class RocksStore implements Store {
  private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);
  private static final long FIRST_RETRY_MILLIS = 100;
  private static final long LONGEST_RETRY_MILLIS = 2000;
  private static final long READ_RETRY_MILLIS = 500;
  private static final long COMPACTION_POLL_MILLIS = 20;
  private static final int MOST_COMPACTION_POLLS = 250;

  final Upkeep upkeep;
  final LiveDatabase live;

  private final StoreFolder folder;
  private final RocksSettings settings;
  private final StorageThreads threads;
  private final Executor loop;
  private final Executor worker;
  private final boolean onlyCopy;
  private final Reserve reserve;
  private final LateRemovals removals;
  private final Prefetcher reads;
  private final SnapshotExport.Source exportSource;

  /** Checkpoints that met damage. They end when the contents are replaced. */
  private final List<Runnable> parked = new ArrayList<>();

  private volatile Position reported;
  private volatile @Nullable String trouble;
  private volatile boolean dropped;

  RocksStore(
      StoreFolder folder,
      RocksSettings settings,
      StorageThreads threads,
      Reserve reserve,
      LateRemovals removals,
      Executor loop,
      boolean onlyCopy)
      throws IOException, RocksDBException {
    this.folder = folder;
    this.settings = settings;
    this.threads = threads;
    this.loop = loop;
    this.onlyCopy = onlyCopy;
    worker = threads.pool("store", 1);
    this.reserve = reserve;
    this.removals = removals;
    live = new LiveDatabase(folder, settings);
    reads = new Prefetcher(live, threads.rowReaders, loop);
    upkeep = new Upkeep(folder, live, settings, threads, reserve, worker);
    exportSource =
        new SnapshotExport.Source(settings, threads.pool("export", 1), loop, this::exportFailed);
    try {
      live.start(onlyCopy);
    } catch (IOException | RocksDBException | RuntimeException e) {
      live.stop();
      throw e;
    }
    reported = live.saved();
  }

  @Override
  public Position position() {
    return reported;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return reads.get(key);
  }

  @Override
  public void getEach(List<byte[]> keys, ValueVisitor visitor) {
    reads.getEach(keys, visitor);
  }

  @Override
  public boolean[] rulesOut(byte[][] keys) {
    return reads.rulesOut(keys);
  }

  @Override
  public boolean cold() {
    return reads.cold();
  }

  @Override
  public boolean prefetch(List<byte[]> keys, Runnable done) {
    return reads.prefetch(keys, done);
  }

  @Override
  public void scan(byte[] from, byte[] to, RowVisitor visitor) {
    live.scan(from, to, visitor);
  }

  @Override
  public void checkpoint(Changes changes, Position position, long passed, Runnable done) {
    upkeep.advance(passed);
    worker.execute(
        () -> {
          if (!live.damaged() && persist(() -> save(changes, position))) {
            report(done);
          } else {
            parked.add(done);
          }
        });
  }

  @Override
  public void removesLate(long deletedAt) {
    removals.add(deletedAt);
  }

  @Override
  public void keepFrom(long time) {
    upkeep.keepFrom(time);
  }

  @Override
  public void expire(long passed) {
    upkeep.advance(passed);
    upkeep.tick();
  }

  @Override
  public void export(Consumer<@Nullable Export> done) {
    worker.execute(
        () -> {
          Export export = live.damaged() ? null : tryExport();
          loop.execute(() -> done.accept(export));
        });
  }

  @Override
  public Import beginImport(List<Part> parts) {
    return new Arriving(new SnapshotImport(folder.newSnapshotPath(), parts));
  }

  @Override
  public void adopt(Export copy, Consumer<Boolean> done) {
    worker.execute(
        () -> {
          boolean staged = replaceWith(((SnapshotExport) copy).folder(), copy.position());
          copy.close();
          report(() -> done.accept(staged));
        });
  }

  @Override
  public void discard(Runnable done) {
    worker.execute(
        () -> {
          if (persist(live::discard)) {
            upkeep.writer.contentsReplaced();
            releaseParked();
            report(done);
          }
        });
  }

  @Override
  public boolean unreadable() {
    return live.unreadable();
  }

  @Override
  public void awaitReadable(Runnable done) {
    threads.later(
        READ_RETRY_MILLIS,
        () ->
            worker.execute(
                () -> {
                  if (live.stopped() || live.readsAgain() || live.damaged()) {
                    report(done);
                  } else {
                    awaitReadable(done);
                  }
                }));
  }

  @Override
  public boolean damaged() {
    return live.damaged();
  }

  @Override
  public @Nullable String trouble() {
    return trouble;
  }

  Path path() {
    return folder.path;
  }

  List<Path> tables() {
    return live.tables();
  }

  /** Checks a table again on the store's own thread, where the contents can't be replaced. */
  void suspect(Path table) {
    worker.execute(
        () -> {
          try {
            if (live.tables().contains(table)) {
              settings.verify(table);
            }
          } catch (RocksDBException e) {
            // An only copy can't be rebuilt, so it goes on serving the rows that are sound.
            if (onlyCopy || !live.noteDamage(e)) {
              LOG.error("{} may be damaged: {}", table, e.getMessage());
            }
          }
        });
  }

  /** Closes the store and deletes its files. {@code done} runs on the store's own thread. */
  void drop(Runnable done) {
    dropped = true;
    worker.execute(
        () -> {
          close();
          try {
            folder.delete();
          } catch (IOException e) {
            LOG.warn("{} could not be deleted: {}", folder.path, e.toString());
          }
          done.run();
        });
  }

  void cancelCompactions() {
    live.cancelCompactions();
  }

  void close() {
    upkeep.close();
    live.stop();
  }

  private void save(Changes changes, Position position) throws IOException, RocksDBException {
    if (live.saved().index() > position.index()) {
      return;
    }
    // This comes first, because it may free the room that the rest needs.
    upkeep.deleteExpired();
    reserve.requireNotLent();
    awaitCompaction(live.forWriting());
    upkeep.writer.save(live.forWriting(), changes, position, upkeep.time());
    live.noteSaved(position);
  }

  /** Holding checkpoints back slows the shard, which leaves compaction the CPU that it needs. */
  private void awaitCompaction(Database database) throws RocksDBException {
    for (int polls = 0; polls < MOST_COMPACTION_POLLS && database.isFarBehind(); polls++) {
      if (database.compactionHasFailed()) {
        live.reopenIfStuck();
        return;
      }
      threads.pause(COMPACTION_POLL_MILLIS);
    }
  }

  /** Tries until the work succeeds, and gives up only for damage, a drop or shutdown. */
  private boolean persist(Reserve.Work work) {
    for (long wait = FIRST_RETRY_MILLIS; ; wait = Math.min(2 * wait, LONGEST_RETRY_MILLIS)) {
      try {
        work.run();
        if (trouble != null) {
          LOG.info("{} can be written again", folder.path);
        }
        trouble = null;
        return true;
      } catch (IOException | RocksDBException | RuntimeException e) {
        if (live.noteDamage(e)) {
          trouble = null;
          return false;
        }
        if (trouble == null) {
          LOG.error("{} can't be written, so checkpoints wait", folder.path, e);
        }
        trouble = "the store can't be written: " + e.getMessage();
        live.reopenIfStuck();
        if (dropped || !threads.pause(wait)) {
          return false;
        }
      }
    }
  }

  private @Nullable Export tryExport() {
    Path path = folder.newSnapshotPath();
    try {
      SnapshotExport export = new SnapshotExport(live.forWriting(), path, exportSource);
      requireWhole(export);
      return export;
    } catch (IOException | RocksDBException e) {
      exportFailed(e);
      Folders.deleteScratch(path);
      return null;
    }
  }

  private void requireWhole(SnapshotExport export) throws IOException, RocksDBException {
    try {
      export.requireWhole();
    } catch (IOException | RocksDBException e) {
      if (Database.isDamage(e)) {
        live.reopen(); // Only the store's own files can show that the fault is not the copy's.
      }
      throw new IOException("its copy can't be opened: " + e.getMessage(), e);
    }
  }

  private void exportFailed(Exception failure) {
    if (!live.noteDamage(failure)) {
      LOG.warn("{} can't give a snapshot now: {}", folder.path, failure.toString());
    }
  }

  /** Takes a whole, synced folder as the contents, and says whether it has. */
  private boolean replaceWith(Path contents, Position position) {
    boolean[] staged = {true};
    try {
      folder.stage(contents);
    } catch (IOException e) {
      LOG.warn("{} may not have taken new contents: {}", folder.path, e.toString());
      // What failed may have been the sync after the rename.
      staged[0] = false;
      persist(() -> staged[0] = folder.isStaged());
    }
    if (staged[0]) {
      // There is no way back now. New contents that prove damaged show up as such.
      persist(() -> live.replace(position));
      upkeep.writer.contentsReplaced();
      releaseParked();
    }
    return staged[0];
  }

  private void releaseParked() {
    parked.forEach(loop::execute);
    parked.clear();
  }

  private void report(Runnable done) {
    Position reached = live.saved();
    upkeep.contentsChanged();
    loop.execute(
        () -> {
          reads.invalidate();
          reported = reached;
          done.run();
        });
  }

  private final class Arriving implements Import {
    private final SnapshotImport files;

    Arriving(SnapshotImport files) {
      this.files = files;
    }

    @Override
    public void append(int part, byte[] bytes, Consumer<Boolean> done) {
      worker.execute(
          () -> {
            removesLate(UNDATED); // Nothing says how far its sender had erased.
            boolean well = attempt(() -> files.append(part, bytes));
            loop.execute(() -> done.accept(well));
          });
    }

    @Override
    public void install(Consumer<Boolean> done) {
      worker.execute(
          () -> {
            Position[] position = {Position.NONE};
            boolean installed =
                attempt(() -> position[0] = files.verify(settings))
                    && replaceWith(files.folder, position[0]);
            files.end();
            removesLate(UNDATED);
            report(() -> done.accept(installed));
          });
    }

    @Override
    public void abandon() {
      worker.execute(files::end);
    }

    private boolean attempt(Reserve.Work work) {
      try {
        work.run();
        return true;
      } catch (IOException | RocksDBException | StorageException e) {
        LOG.warn("A snapshot for {} was not taken in: {}", folder.path, e.toString());
        files.end();
        return false;
      }
    }
  }
}
