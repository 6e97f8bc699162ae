package dev.skald.testkit.storage;

import static java.util.Objects.requireNonNull;

import dev.skald.core.host.StoppedCopy;
import dev.skald.core.log.LogLimits;
import dev.skald.core.log.WriteAheadLog;
import dev.skald.core.port.Log;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Position;
import dev.skald.core.port.Storage;
import dev.skald.core.port.Store;
import dev.skald.core.usercode.FatalWork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One node's simulated disk, which outlives its process. */
public final class SimStorage {
  /** Runs the disk's work on virtual time. Work for a process that has died does nothing. */
  public interface Scheduler {
    void schedule(long delayMicros, Runnable task);
  }

  /** A copy of a disk. */
  public static final class Image {
    private MemoryDisk log;
    private final Map<Integer, StoreContents> stores = new TreeMap<>();

    private boolean refilling;
    private byte @Nullable [] map;
    private byte @Nullable [] history;

    /** The history with which it is to start again from nothing, if it is. */
    private byte @Nullable [] nextHistory;

    private long[] runningWork = new long[Storage.RUNNING_WORK_LONGS];

    private Image(MemoryDisk log) {
      this.log = log;
    }

    private Image copy() {
      Image copy = new Image(log.copy());
      stores.forEach((shard, contents) -> copy.stores.put(shard, contents.copy()));
      copy.refilling = refilling;
      copy.map = map;
      copy.history = history;
      copy.nextHistory = nextHistory;
      copy.runningWork = runningWork.clone();
      return copy;
    }
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final LogLimits limits;
  private Image disk = new Image(new MemoryDisk());
  private @Nullable SimProcess process;
  private final long[] latestWork = new long[8];
  private int worksSeen;
  private @Nullable WriteAheadLog log;
  private long closedSegments;
  private int slowdown = 1;
  private int missMicros;
  private boolean unreadable;
  private boolean exportsFail;
  private boolean importsFail;
  private boolean checkpointsWait;
  private long missesOnLoops;
  private long scans;
  private LongConsumer lateRemovals = deletedAt -> {};

  /** Makes an empty disk, whose log retains from 8 to 128 KiB as the seed has it. */
  public SimStorage(Scheduler scheduler, RandomGenerator random) {
    this(scheduler, random, 8192 << random.nextInt(5));
  }

  /** Makes an empty disk, whose log retains about this much for peers that lag. */
  public SimStorage(Scheduler scheduler, RandomGenerator random, int retainedLogBytes) {
    this(
        scheduler,
        random,
        new LogLimits(1024, Math.max(1024, retainedLogBytes / 4), retainedLogBytes));
  }

  /** Makes an empty disk, whose log has those sizes. */
  public SimStorage(Scheduler scheduler, RandomGenerator random, LogLimits limits) {
    this.scheduler = scheduler;
    this.random = random;
    this.limits = limits;
  }

  /** Founds the replicas of a new cluster. */
  public void format(List<Integer> shards) {
    try {
      WriteAheadLog.format(disk.log, shards, random);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Recovers the disk for a new process. With the only copy, damage throws DamagedException. */
  public Storage start(boolean onlyCopy) {
    crash();
    if (disk.nextHistory != null) {
      Image empty = new Image(new MemoryDisk());
      empty.history = disk.nextHistory;
      empty.log.full = disk.log.full;
      disk = empty;
    }
    SimProcess started = new SimProcess(scheduler, random, () -> slowdown);
    process = started;
    boolean full = disk.log.full;
    try {
      // Recovery needs no new room.
      disk.log.full = false;
      disk.refilling |= !WriteAheadLog.exists(disk.log);
      log =
          new WriteAheadLog(
              disk.log, limits, started, random, onlyCopy, List.copyOf(disk.stores.keySet()));
      disk.log.forgetFlips();
      return new Running(log, started);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      disk.log.full = full;
    }
  }

  /**
   * Opens the disk as {@code skald restore --from-copy} does, with no node's loop. Damage in its
   * log throws DamagedException.
   */
  public StoppedCopy.Disk openAsCopy(int node) {
    Running running = (Running) start(true);
    Executor atOnce = Runnable::run;
    return new StoppedCopy.Disk() {
      @Override
      public int node() {
        return node;
      }

      @Override
      public byte @Nullable [] savedHistory() {
        return running.loadHistory();
      }

      @Override
      public List<Integer> shards() {
        return running.found();
      }

      @Override
      public Log log(int shard) {
        return running.log.open(shard, atOnce);
      }

      @Override
      public Store store(int shard) {
        return running.stores.computeIfAbsent(
            shard, any -> new MemoryStore(new ShardHome(shard), atOnce, running.owner, random));
      }
    };
  }

  /** Ends the process. What it had written survives, until a power loss. */
  public void crash() {
    if (process != null) {
      process.end();
      disk.runningWork = disk.runningWork.clone(); // A handler may still be on its way out.
      process = null;
    }
  }

  /** Remembers what is noted as running now, for {@link #leaveLatestWorkRunning}. */
  public void rememberRunningWork() {
    for (int slot = 0; slot < FatalWork.SLOTS; slot++) {
      if (disk.runningWork[slot] != 0) {
        latestWork[worksSeen++ % latestWork.length] = disk.runningWork[slot];
      }
    }
  }

  /** Has the next process find that the last one ended in the work that it ran last. */
  public void leaveLatestWorkRunning() {
    System.arraycopy(latestWork, 0, disk.runningWork, 0, latestWork.length);
    Arrays.fill(latestWork, 0);
  }

  /** Ends the process, if any, and drops, tears or reorders what was not synced. */
  public void powerLoss() {
    crash();
    disk.log.losePower(random);
  }

  /** Copies the disk as it is, at any time. */
  public Image copy() {
    return disk.copy();
  }

  /** Ends the process, if any, and puts back a copy. */
  public void restore(Image image) {
    crash();
    disk = image.copy();
  }

  /** The node's saved map, if it has one. */
  public byte @Nullable [] map() {
    return disk.map;
  }

  /** Writes the node's saved map, while no process runs. */
  public void putMap(byte[] map) {
    disk.map = map;
  }

  /** Writes a store from the parts of an export, end to end, and opens it while no process runs. */
  public Store putStore(int shard, byte[] exported) {
    disk.stores.put(shard, requireNonNull(StoreContents.decode(exported), "the export is damaged"));
    return new MemoryStore(
        new ShardHome(shard), Runnable::run, new SimProcess(scheduler, random, () -> 1), random);
  }

  /** Ends the process, if any, and empties the disk. */
  public void wipe() {
    restore(new Image(new MemoryDisk()));
  }

  /** Ends the process, if any, and deletes a store. */
  public void loseStore(int shard) {
    crash();
    disk.stores.remove(shard);
  }

  /** As {@link #loseStore}, and gives what puts the store back while no process runs. */
  public Runnable takeStoreAway(int shard) {
    StoreContents store = contents(shard);
    loseStore(shard);
    return () -> disk.stores.put(shard, store.copy());
  }

  /** Ends the process, if any, and deletes the log. */
  public void loseLog() {
    crash();
    disk.log = new MemoryDisk();
  }

  /**
   * Does to the log what a real node does from time to time, so that deleted data leaves it: closes
   * its segments, and deletes those that the last call closed.
   */
  public void eraseLog() {
    if (process != null && log != null) {
      long earlier = closedSegments;
      closedSegments = log.closeSegments();
      log.erase(earlier);
    }
  }

  int logFiles() {
    return disk.log.list().size();
  }

  /** Flips a bit in the log. Like an old disk, this can lose what the node acknowledged. */
  public void damageLog() {
    disk.log.flipBit(random);
  }

  /** Damages one row of a store, which is found when it is next read or exported. */
  public void damageStore(int shard) {
    StoreContents contents = contents(shard);
    if (!contents.rows.isEmpty()) {
      List<byte[]> keys = List.copyOf(contents.rows.keySet());
      damageStore(shard, keys.get(random.nextInt(keys.size())));
    }
  }

  void damageStore(int shard, byte[] key) {
    contents(shard).damagedKey = key;
  }

  /** Whether damage that has not yet cost anything still could. */
  public boolean holdsDamage() {
    return disk.log.holdsFlips()
        || disk.stores.values().stream().anyMatch(contents -> contents.damagedKey != null);
  }

  public boolean busyWithCheckpoint() {
    return process != null && process.checkpoints > 0;
  }

  public boolean busyWithSnapshot() {
    return process != null && process.snapshotSteps > 0;
  }

  /** While the disk is full, nothing becomes durable. A wiped or restored disk is not full. */
  public void setFull(boolean full) {
    disk.log.full = full;
  }

  /** No checkpoint ends meanwhile, as when the stores' threads get no CPU. */
  public void setCheckpointsWait(boolean wait) {
    checkpointsWait = wait;
  }

  /** Has the stores' reads fail, as in a shortage of descriptors, with nothing damaged. */
  public void setUnreadable(boolean unreadable) {
    this.unreadable = unreadable;
  }

  /** Has the stores fail to make snapshots and copies, with nothing else wrong. */
  public void setExportsFail(boolean fail) {
    exportsFail = fail;
  }

  /** While it is set, no store can install a peer's snapshot. */
  public void setImportsFail(boolean fail) {
    importsFail = fail;
  }

  /** Has the log's reads fail, with nothing damaged. */
  public void setLogUnreadable(boolean unreadable) {
    disk.log.unreadable = unreadable;
  }

  /** Multiplies every latency; 1 is normal. */
  public void setSlowdown(int factor) {
    slowdown = factor;
  }

  /** Until the next start, no task stalls. Otherwise one in 64 takes twenty times as long. */
  public void stopStalling() {
    if (process != null) {
      process.stalls = false;
    }
  }

  /** Has the stores' reads miss their caches, and take about this long. 0 is normal. */
  public void setMissMicros(int micros) {
    missMicros = micros;
  }

  /** How many such reads a loop has made itself, and so would have waited for. */
  public long missesOnLoops() {
    return missesOnLoops;
  }

  /** How many scans its stores have made. A real one costs as much as several turns. */
  public long scans() {
    return scans;
  }

  /** Shows each time that {@link Store#removesLate} is given from now on. */
  public void watchLateRemovals(LongConsumer watcher) {
    lateRemovals = watcher;
  }

  /** Whether work that began while the disk was slow is still under way. */
  public boolean slowed() {
    return process != null && process.slowed > 0;
  }

  /** A store's durable rows. */
  public NavigableMap<byte[], byte[]> rows(int shard) {
    return Collections.unmodifiableNavigableMap(contents(shard).rows);
  }

  /** A store's durable rows, to be read with no faults and no effect on the run. */
  public Store copyOfStore(int shard) {
    return new SimStorage(scheduler, random, limits).putStore(shard, contents(shard).encode());
  }

  /** How far into the log a store's durable rows go. */
  public Position position(int shard) {
    return contents(shard).position;
  }

  MemoryDisk logDisk() {
    return disk.log;
  }

  private StoreContents contents(int shard) {
    return disk.stores.computeIfAbsent(shard, unused -> new StoreContents());
  }

  private final class Running implements Storage {
    private final WriteAheadLog log;
    private final SimProcess owner;
    private final Map<Integer, Store> stores = new TreeMap<>();

    Running(WriteAheadLog log, SimProcess owner) {
      this.log = log;
      this.owner = owner;
    }

    @Override
    public LongBuffer runningWork() {
      return LongBuffer.wrap(disk.runningWork);
    }

    @Override
    public Log openLog(int shard, Loop loop) {
      return log.open(shard, loop);
    }

    @Override
    public Store openStore(int shard, Loop loop) {
      return stores.computeIfAbsent(
          shard, unused -> new MemoryStore(new ShardHome(shard), loop, owner, random));
    }

    @Override
    public List<Integer> found() {
      return log.found();
    }

    @Override
    public boolean refilling() {
      return disk.refilling;
    }

    @Override
    public void refilled() {
      disk.refilling = false;
    }

    @Override
    public boolean full() {
      return disk.log.full;
    }

    @Override
    public void dropStore(int shard, Loop loop, Runnable done) {
      ((MemoryStore) openStore(shard, loop))
          .drop(
              () -> {
                stores.remove(shard);
                disk.stores.remove(shard);
                done.run();
              });
    }

    @Override
    public byte @Nullable [] loadMap() {
      return disk.map;
    }

    @Override
    public void saveMap(byte[] map, Loop loop, Runnable done) {
      save(() -> disk.map = map, loop, done);
    }

    @Override
    public byte @Nullable [] loadHistory() {
      return disk.history;
    }

    @Override
    public void saveHistory(byte[] history, Loop loop, Runnable done) {
      save(() -> disk.history = history, loop, done);
    }

    @Override
    public void setAside(byte[] history, Loop loop, Runnable done) {
      save(() -> disk.nextHistory = history, loop, done);
    }

    private void save(Runnable write, Loop loop, Runnable done) {
      owner.after(
          2000,
          () -> {
            if (disk.log.full) {
              owner.later(100, () -> save(write, loop, done));
            } else {
              write.run();
              owner.after(300, () -> loop.execute(done));
            }
          });
    }
  }

  private final class ShardHome implements MemoryStore.Home {
    private final int shard;

    ShardHome(int shard) {
      this.shard = shard;
    }

    @Override
    public StoreContents contents() {
      return SimStorage.this.contents(shard);
    }

    @Override
    public void replace(StoreContents contents) {
      disk.stores.put(shard, contents);
    }

    @Override
    public boolean full() {
      return disk.log.full;
    }

    @Override
    public boolean checkpointsWait() {
      return checkpointsWait;
    }

    @Override
    public boolean exportsFail() {
      return exportsFail || full();
    }

    @Override
    public boolean importsFail() {
      return importsFail || full();
    }

    @Override
    public boolean unreadable() {
      return unreadable;
    }

    @Override
    public int missMicros() {
      return missMicros;
    }

    @Override
    public void missedOnLoop() {
      missesOnLoops++;
    }

    @Override
    public void scanned() {
      scans++;
    }

    @Override
    public void removesLate(long deletedAt) {
      lateRemovals.accept(deletedAt);
    }
  }
}
