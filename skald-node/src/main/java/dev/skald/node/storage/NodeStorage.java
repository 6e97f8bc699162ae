package dev.skald.node.storage;

import static java.util.Objects.requireNonNull;

import dev.skald.core.log.LogLimits;
import dev.skald.core.log.WriteAheadLog;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Storage;
import dev.skald.core.port.Store;
import dev.skald.core.scheduler.HostLoad;
import dev.skald.node.storage.folder.DataFolder;
import dev.skald.node.storage.folder.FileDisk;
import dev.skald.node.storage.folder.Reserve;
import dev.skald.node.storage.folder.RunningWorkFile;
import dev.skald.node.storage.folder.StorageException;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.RocksLibrary;
import dev.skald.node.storage.rocks.RocksSettings;
import dev.skald.node.storage.rocks.StorageLimits;
import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** A node's data folder. Whatever can't be used throws {@link StorageException}. */
public final class NodeStorage implements Storage, AutoCloseable {
  private static final long FIRST_TOP_UP_MILLIS = 5000;
  private static final long TOP_UP_MILLIS = 60_000;
  private static final long WATCH_MILLIS = 200;

  private final DataFolder folder;
  private final StorageThreads threads;
  private final WriteAheadLog log;
  private final RocksSettings settings;
  private final boolean onlyCopy;
  private final Map<Integer, RocksStore> stores = new ConcurrentHashMap<>();
  private final WholeFiles files;
  final Reserve reserve;
  final Scrubber scrubber;
  final Eraser eraser;
  private volatile boolean refilling;
  private boolean closed;

  private NodeStorage(
      DataFolder folder, boolean onlyCopy, StorageLimits limits, Consumer<Throwable> fatal)
      throws IOException {
    this.folder = folder;
    this.onlyCopy = onlyCopy;
    List<Integer> shards = folder.shards();
    boolean hasLog = WriteAheadLog.exists(new FileDisk(folder.log()));
    if (onlyCopy && !shards.isEmpty() && !hasLog) {
      throw new DamagedException("it has stores, but its log is gone", null);
    }
    if (!hasLog) {
      folder.markRefilling(); // Before a new log hides that there was none.
    }
    refilling = folder.has(folder.refilling());
    threads = new StorageThreads(fatal);
    reserve = new Reserve(folder.reserve());
    files = new WholeFiles(folder, threads, reserve);
    RocksLibrary.loadSoon(folder.scratch());
    try {
      log =
          new WriteAheadLog(
              new FileDisk(folder.log(), reserve),
              LogLimits.retaining(limits.retainedLogBytes()),
              threads,
              new SecureRandom(),
              onlyCopy,
              shards);
    } finally {
      RocksLibrary.load(folder.scratch());
    }
    settings = new RocksSettings(limits);
    scrubber = new Scrubber(stores.values(), settings, threads);
    scrubber.start();
    eraser = new Eraser(folder, log, stores.values(), settings, threads);
    eraser.start(shards.isEmpty());
    threads.later(FIRST_TOP_UP_MILLIS, this::topUpReserve);
    threads.later(WATCH_MILLIS, this::watchFolder);
  }

  /** Has erasure and compaction yield to the loops whose load this is. */
  public void yieldTo(HostLoad load) {
    eraser.load = load;
    settings.pace.yieldTo(load::spare);
  }

  /** A folder that is emptied at each start. */
  public Path scratch() {
    return folder.scratch();
  }

  /** Replaces the file of the starts that the node has heard of. */
  public void saveStarts(byte[] starts, Runnable done) {
    files.save(folder.starts(), starts, done);
  }

  private void watchFolder() {
    folder.requireNotReplaced();
    threads.later(WATCH_MILLIS, this::watchFolder);
  }

  private void topUpReserve() {
    reserve.topUp();
    threads.later(TOP_UP_MILLIS, this::topUpReserve);
  }

  /** Whatever this node had deleted by then has left its disk. 0 until that has been shown. */
  public long erasedBefore() {
    return eraser.erasedBefore();
  }

  /** Founds the replicas of a new cluster, in a folder that holds no data. */
  public static void format(Path dataDir, String clusterId, int node, List<Integer> shards) {
    try (DataFolder folder = DataFolder.lock(dataDir)) {
      folder.requireUnused();
      folder.claim(clusterId, node);
      WriteAheadLog.format(new FileDisk(folder.log()), shards, new SecureRandom());
    } catch (IOException e) {
      throw unusable(dataDir, e);
    }
  }

  /** How many stores the folder holds. 0 if it is new or unusable, which {@link #open} reports. */
  public static int storesIn(Path dataDir) {
    try {
      return DataFolder.shardsIn(dataDir).size();
    } catch (IOException | NumberFormatException e) {
      return 0;
    }
  }

  /** Whether a node is running on the folder. */
  public static boolean isInUse(Path dataDir) throws IOException {
    return DataFolder.isInUse(dataDir);
  }

  /**
   * Locks the folder and recovers its log. An empty folder opens as a lost disk.
   *
   * @param onlyCopy whether there are no peers, so that damage can't be repaired
   * @param fatal takes any failure of a storage thread that nobody expected. A node halts there.
   */
  public static NodeStorage open(
      Path dataDir,
      String clusterId,
      int node,
      boolean onlyCopy,
      StorageLimits limits,
      Consumer<Throwable> fatal) {
    try {
      DataFolder folder = DataFolder.lock(dataDir);
      try {
        folder.claim(clusterId, node);
        folder.pin();
        return new NodeStorage(folder, onlyCopy, limits, fatal);
      } catch (IOException | RuntimeException e) {
        folder.close();
        throw e;
      }
    } catch (DamagedException e) {
      throw beyondRepair(dataDir, e);
    } catch (IOException | IllegalStateException e) {
      throw unusable(dataDir, e);
    }
  }

  @Override
  public LongBuffer runningWork() {
    return RunningWorkFile.map(folder.runningWork());
  }

  @Override
  public Log openLog(int shard, Loop loop) {
    return openLog(shard, (Executor) loop);
  }

  Log openLog(int shard, Executor loop) {
    return log.open(shard, loop);
  }

  @Override
  public Store openStore(int shard, Loop loop) {
    return openStore(shard, (Executor) loop);
  }

  RocksStore openStore(int shard, Executor loop) {
    return stores.computeIfAbsent(shard, unused -> newStore(shard, loop));
  }

  @Override
  public List<Integer> found() {
    return log.found();
  }

  @Override
  public boolean refilling() {
    return refilling;
  }

  @Override
  public void refilled() {
    refilling = false;
    files.delete(folder.refilling());
  }

  @Override
  public boolean full() {
    return reserve.diskIsFull();
  }

  @Override
  public void dropStore(int shard, Loop loop, Runnable done) {
    requireNonNull(stores.get(shard), "the store is not open")
        .drop(
            () -> {
              stores.remove(shard);
              loop.execute(done);
            });
  }

  @Override
  public byte @Nullable [] loadMap() {
    return files.load(folder.map());
  }

  @Override
  public void saveMap(byte[] bytes, Loop loop, Runnable done) {
    saveMap(bytes, () -> loop.execute(done));
  }

  void saveMap(byte[] bytes, Runnable done) {
    files.save(folder.map(), bytes, done);
  }

  @Override
  public byte @Nullable [] loadHistory() {
    return files.load(folder.history());
  }

  @Override
  public void saveHistory(byte[] history, Loop loop, Runnable done) {
    files.save(folder.history(), history, () -> loop.execute(done));
  }

  @Override
  public void setAside(byte[] history, Loop loop, Runnable done) {
    files.save(folder.nextHistory(), history, () -> loop.execute(done));
  }

  /** Call it after the loops have stopped. Work that was not reported done may be dropped. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    threads.stop(() -> stores.values().forEach(RocksStore::cancelCompactions));
    log.close();
    stores.values().forEach(RocksStore::close);
    settings.close();
    try {
      folder.close();
    } catch (IOException e) {
      throw new StorageException("The data folder could not be unlocked: " + e, e);
    }
  }

  private RocksStore newStore(int shard, Executor loop) {
    StoreFolder home = new StoreFolder(folder, shard);
    try {
      return new RocksStore(home, settings, threads, reserve, eraser.late, loop, onlyCopy);
    } catch (IOException | RocksDBException e) {
      throw Database.isDamage(e) && folder.isInPlace()
          ? beyondRepair(home.path, e)
          : unusable(home.path, e);
    }
  }

  private static StorageException unusable(Path path, Exception cause) {
    return new StorageException("The folder " + path + " can't be used: " + cause, cause);
  }

  private static StorageException beyondRepair(Path path, Exception cause) {
    return new StorageException(
        "There is damage in %s (%s), and no peer to repair it from. Restore the data folder from a backup."
            .formatted(path, cause.getMessage()),
        cause);
  }
}
