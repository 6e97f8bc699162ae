package dev.skald.core.log;

import dev.skald.core.port.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's one log, in which the writes of all its replicas share each sync. */
public final class WriteAheadLog {
  private static final Logger LOG = LoggerFactory.getLogger(WriteAheadLog.class);

  private final ShardLog.Shared shared;
  private final List<Integer> found;

  private final Map<Integer, ShardLog> logs = new HashMap<>();
  private final List<SyncNotifier> notifiers = new CopyOnWriteArrayList<>();

  /**
   * Recovers the log on a disk, which may be empty. After damage it keeps what came before, unless
   * this is the only copy: then it changes nothing and throws {@code DamagedException}. If any of
   * the log is lost, every replica is marked as {@linkplain Log#rebuilding rebuilding}.
   *
   * @param random gives segments their salts, and must differ between runs of a process
   * @param stores the shards whose stores are on the disk
   */
  public WriteAheadLog(
      Disk disk,
      LogLimits limits,
      LogThreads threads,
      RandomGenerator random,
      boolean onlyCopy,
      List<Integer> stores)
      throws IOException {
    SegmentCatalog catalog = new SegmentCatalog(limits.retained());
    LogCut cut = new Recovery(disk, onlyCopy).recoverInto(catalog);
    if (cut != null) {
      LOG.error("DAMAGE: {}. What came after is set aside, and peers will supply it", cut.damage());
    }
    found = Stream.concat(stores.stream(), catalog.inUse().stream()).distinct().sorted().toList();
    boolean lost = cut != null || catalog.newest() == null;
    if (lost) {
      found.forEach(shard -> catalog.shard(shard).rebuilding = true);
    }
    SegmentPool pool = new SegmentPool(disk, limits, threads, random, catalog, cut);
    Runnable onSynced = () -> notifiers.forEach(SyncNotifier::synced);
    LogWriter writer = new LogWriter(disk, threads, catalog, pool, onSynced);
    shared = new ShardLog.Shared(catalog, writer, pool, threads);
    pool.wake();
    if (lost) {
      // The opening saves the marks. It also keeps a new disk's stores from seeming to have lost
      // it.
      writer.leaveClosedSegments();
    }
  }

  /** The shards that had a store, or anything in the log, when it was opened. */
  public List<Integer> found() {
    return found;
  }

  /** Whether the disk has any segment of a log. */
  public static boolean exists(Disk disk) throws IOException {
    return disk.list().stream().anyMatch(name -> name.endsWith(Segment.SUFFIX));
  }

  /** Founds the given replicas on an empty disk. */
  public static void format(Disk disk, List<Integer> shards, RandomGenerator random)
      throws IOException {
    List<Write> founding = new ArrayList<>();
    for (int shard : shards) {
      founding.add(Write.term(shard, Log.FOUNDING_ENTRY.term(), Log.NO_VOTE));
      founding.add(Write.entry(shard, Log.FOUNDING_ENTRY, 0));
    }
    int block = disk.blockSize();
    Segment segment = SegmentPool.createFirst(disk, random.nextLong());
    try {
      for (List<Write> frame : List.of(List.of(new SegmentCatalog(0).opening(segment)), founding)) {
        ByteBuffer buffer = disk.allocate(LogFormat.frameSize(frame, block));
        LogFormat.putFrame(buffer, segment.salt, segment.end, frame, block);
        segment.file.write(segment.end, buffer);
        segment.file.sync();
        segment.end += buffer.limit();
      }
    } finally {
      segment.file.close();
    }
  }

  /** Gives a replica's share, which stays with the loop that first asked for it. */
  public synchronized Log open(int shard, Executor loop) {
    ShardLog log = logs.get(shard);
    if (log == null) {
      log = new ShardLog(shard, loop, shared);
      logs.put(shard, log);
      notifierFor(loop).add(log);
    }
    return log;
  }

  /**
   * Ends the segments written so far, asks the stores for checkpoints of what is in them, and gives
   * a number for {@link #erase}.
   */
  public long closeSegments() {
    long sequence = shared.pool().closeAll(shared.writer()::leaveClosedSegments);
    shared.pool().wake();
    return sequence;
  }

  /**
   * Has closed segments deleted as soon as the stores hold their entries, even if a peer lacks
   * them, unless that has been {@linkplain Log#setPeerOutrun outrun}. Call it until it says that
   * they are gone.
   */
  public boolean erase(long closed) {
    shared.catalog().erase(closed);
    shared.pool().wake();
    return shared.pool().hasDeleted(closed) && !shared.catalog().carriedPast(closed);
  }

  /** Closes the files, once the threads have stopped. Writes not yet synced may be lost. */
  public void close() {
    shared.writer().close();
    shared.pool().close();
    shared.catalog().segments().forEach(segment -> segment.file.close());
  }

  private SyncNotifier notifierFor(Executor loop) {
    for (SyncNotifier notifier : notifiers) {
      if (notifier.serves(loop)) {
        return notifier;
      }
    }
    notifiers.add(new SyncNotifier(loop));
    return notifiers.getLast();
  }
}
