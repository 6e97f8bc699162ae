package dev.skald.node.storage;

import dev.skald.core.log.WriteAheadLog;
import dev.skald.core.scheduler.HostLoad;
import dev.skald.node.storage.folder.DataFolder;
import dev.skald.node.storage.rocks.RocksSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees that deleted data leaves the disk within {@code eraseWithin}, however idle the node is. It
 * makes four passes in that time. Each closes the log's current segment, deletes the segments that
 * the pass before closed, and rewrites whatever in the stores may hold dead rows. So data is gone
 * when the second pass after its deletion ends. The other half of the time is for slow passes, and
 * for a snapshot that came from a peer which had not erased the data yet.
 *
 * <p>The node's own clock times the passes. A wrong one can only make them early.
 */
final class Eraser {
  private static final Logger LOG = LoggerFactory.getLogger(Eraser.class);
  private static final long LONGEST_FIRST_WAIT_MILLIS = 60_000;
  private static final long POLL_MILLIS = 100;

  /** Says that data of any age may be left. Unlike 0, which means not yet known, it alerts. */
  static final long NOTHING_ERASED = 1000;

  /**
   * When a pass began, in epoch milliseconds, and the last of the log's segments that it closed.
   */
  private record Pass(long time, long segment) {}

  final LateRemovals late = new LateRemovals();

  /** That of the node's loops, once it has any. */
  volatile HostLoad load = new HostLoad();

  private final DataFolder folder;
  private final WriteAheadLog log;
  private final Collection<RocksStore> stores;
  private final RocksSettings settings;
  private final StorageThreads threads;
  private final StrayCopies strays;
  private final long period;
  private Pass last;

  /** Null unless stores are being rewritten. */
  private @Nullable ErasurePace pace;

  /** Whether the last pass found a store with rows that a split has given to another. */
  private boolean sweeping;

  /**
   * Whether an earlier process made the last pass. It may then have relocated entries out of the
   * segments that it had closed, which the log does not remember.
   */
  private boolean inherited = true;

  private final List<PendingRemovals> removals =
      List.of(PendingRemovals.queued(), PendingRemovals.sent());

  /** The stores held every deletion before this time when they were last searched for removals. */
  private long lookedAt;

  /** How far the log and the open stores have been erased. */
  private long reached;

  /** The same, but for the dated messages that they have yet to deliver. */
  private long reachedHere;

  private volatile long erasedBefore;

  /** {@code stores} is a live view. */
  Eraser(
      DataFolder folder,
      WriteAheadLog log,
      Collection<RocksStore> stores,
      RocksSettings settings,
      StorageThreads threads) {
    this.folder = folder;
    this.log = log;
    this.stores = stores;
    this.settings = settings;
    this.threads = threads;
    period = settings.limits.erasePeriodMillis();
    strays = new StrayCopies(folder);
    last = load();
  }

  /** A folder that {@code isNew} has nothing to erase, so its first pass waits a whole period. */
  void start(boolean isNew) {
    if (isNew && last.time() == 0) {
      last = new Pass(System.currentTimeMillis(), 0);
      inherited = false;
      save();
    }
    threads.pool("erase", 1).execute(this::run);
  }

  /** What was deleted or had expired by then has left the disk. 0 until a pass has shown that. */
  long erasedBefore() {
    long dated = Math.min(erasedBefore, late.earliestDeletion());
    if (!late.anyUndated()) {
      return dated;
    }
    boolean overdue = System.currentTimeMillis() - dated > settings.limits.eraseWithin().toMillis();
    return overdue ? Math.min(dated, NOTHING_ERASED) : 0;
  }

  private void run() {
    // The first wait lets the node open its stores and catch up.
    long wait = Math.min(period, LONGEST_FIRST_WAIT_MILLIS);
    while (threads.pause(Math.max(wait, untilNextPass()))) {
      pass();
      wait = POLL_MILLIS;
    }
  }

  private long untilNextPass() {
    return Math.min(period, last.time() + period - System.currentTimeMillis());
  }

  void pass() {
    Pass before = last;
    long began = System.currentTimeMillis();
    long deadline = System.nanoTime() + period * 500_000;
    late.passBegins(began);
    last = new Pass(began, log.closeSegments());
    // After a restart, segments that were closed but never used are numbered again.
    long due = Math.min(before.segment(), last.segment());
    // That the segments are gone also shows that the stores have what was deleted in them.
    boolean complete = await(() -> log.erase(due), deadline);
    boolean wasSweeping = sweeping;
    sweeping = stores.stream().anyMatch(store -> store.upkeep.holdsOtherHalf());
    removals.forEach(kind -> kind.search(stores, lookedAt));
    complete &= eraseStores();
    if (!threads.pause(0)) {
      return;
    }
    save();
    long strayFrom = oldestStray(began);
    long removalFrom = oldestRemoval();
    long waitsFrom =
        erasedBefore == 0 ? removalFrom : Math.min(removalFrom, late.earliestDeletion());
    if (waitsFrom > 0 && began - waitsFrom > settings.limits.eraseWithin().toMillis()) {
      LOG.warn(
          "Erasure is behind, since a shard is slow to remove deleted rows, or to take the messages"
              + " that remove them. Look for a shard that is down or overloaded.");
    }
    if (complete && !sweeping && !inherited) {
      reachedHere =
          stores.stream()
              .mapToLong(store -> store.upkeep.oldestKeptUntil())
              .reduce(before.time(), Math::min);
      reached = Math.min(reachedHere, removalFrom);
      removals.forEach(kind -> reachedHere = Math.min(reachedHere, kind.undatedSince()));
    }
    lookedAt = complete && !inherited ? before.time() : lookedAt;
    inherited = false;
    erasedBefore =
        strayFrom == 0 ? Math.min(reached, NOTHING_ERASED) : Math.min(reached, strayFrom);
    late.erasedBefore(Math.min(reachedHere, strayFrom));
    if (!complete || (sweeping && wasSweeping) || System.currentTimeMillis() - began > period) {
      LOG.warn("Erasure is behind, so deleted data may stay on the disk beyond \"eraseWithin\".");
    }
  }

  /** Work that is too new to be dated must not silence the alert for a backlog. */
  private long oldestRemoval() {
    long[] times = removals.stream().flatMapToLong(PendingRemovals::times).toArray();
    return LongStream.of(times).anyMatch(time -> time == NOTHING_ERASED)
        ? NOTHING_ERASED
        : LongStream.of(times).min().orElse(Long.MAX_VALUE);
  }

  private boolean eraseStores() {
    List<RocksStore> all = List.copyOf(stores);
    long[] bytes = all.stream().mapToLong(store -> store.upkeep.bytesToErase()).toArray();
    ErasurePace own =
        new ErasurePace(LongStream.of(bytes).sum(), period / 2, millis(), () -> load.spare());
    setPace(own);
    keepApplying(own);
    boolean complete = true;
    for (int i = 0; i < bytes.length; i++) {
      RocksStore store = all.get(i);
      boolean erased = store.upkeep.erase();
      // A store that was opened again meanwhile gets a second try.
      complete &= erased || store.upkeep.erase() || !stores.contains(store);
      own.rewrote(bytes[i], millis());
      setPace(own);
    }
    setPace(null);
    return complete;
  }

  private synchronized void setPace(@Nullable ErasurePace next) {
    pace = next;
    settings.pace.setExtra(next == null ? 0 : next.bytesPerSecond());
  }

  /** The pass's own thread is inside RocksDB for as long as a store takes. */
  private synchronized void keepApplying(ErasurePace own) {
    if (own.equals(pace)) {
      setPace(own);
      threads.later(POLL_MILLIS, () -> keepApplying(own));
    }
  }

  private static long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private boolean await(BooleanSupplier condition, long deadline) {
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0 || !threads.pause(POLL_MILLIS)) {
        return false;
      }
    }
    return true;
  }

  /**
   * The time from which {@link StrayCopies} may hold deleted data. None is deleted here, since it
   * is either in use or may be all that is left of some data.
   */
  private long oldestStray(long now) {
    Map<Path, Long> found;
    try {
      found = strays.find(stores.stream().map(RocksStore::path).toList(), reached);
    } catch (IOException e) {
      LOG.warn("Erasure is behind, since the data folder can't be listed: {}", e.toString());
      return erasedBefore;
    }
    List<Path> overdue =
        found.entrySet().stream()
            .filter(
                copy ->
                    reached > 0 && now - copy.getValue() > settings.limits.eraseWithin().toMillis())
            .map(Map.Entry::getKey)
            .toList();
    if (!overdue.isEmpty()) {
      LOG.warn(
          "Erasure is behind, since {} may hold deleted data. What is in scratch goes when its backup"
              + " or snapshot ends. Only you delete what is damaged or set aside.",
          overdue);
    }
    return found.values().stream().reduce(Long.MAX_VALUE, Math::min);
  }

  /** The record keeps restarts from putting passes off. Without one, the first is due at once. */
  private Pass load() {
    try {
      String[] fields = Files.readString(folder.erasure()).strip().split(" ", 2);
      return new Pass(Long.parseLong(fields[0]), Long.parseLong(fields[fields.length - 1]));
    } catch (IOException | NumberFormatException e) {
      return new Pass(0, 0);
    }
  }

  private void save() {
    try {
      Files.writeString(folder.erasure(), last.time() + " " + last.segment() + "\n");
    } catch (IOException e) {
      LOG.debug("The pass is not recorded, so a restart would repeat it", e);
    }
  }
}
