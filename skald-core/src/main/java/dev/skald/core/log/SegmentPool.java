package dev.skald.core.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Trims the log and gets segments ready in the background, so that the writer never creates,
 * renames or grows a file unless it has outrun this.
 */
final class SegmentPool {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentPool.class);
  private static final String FREE = ".free";
  private static final String NEW = "new" + FREE;
  private static final int READY = 2;
  private static final int MOST_FREE = 8;

  /**
   * Zeroing a new segment saves each sync a small write, and doubles the bytes. Frames grow this
   * large only when the disk or the node is behind, and then the bytes cost more.
   */
  private static final int LARGE_FRAME = 64 << 10;

  private static final int FRAMES_AVERAGED = 64;

  private final Disk disk;
  private final LogLimits limits;
  private final LogThreads threads;
  private final RandomGenerator random;
  private final SegmentCatalog catalog;

  // These belong to the one round of housekeeping that runs at a time.
  private final ArrayDeque<Segment> trimmed = new ArrayDeque<>();
  private @Nullable LogCut cut;
  private long nextSequence;
  private long freeFilesFrom;

  private final ArrayDeque<Segment> ready = new ArrayDeque<>();
  private @Nullable Runnable waiter;
  private boolean running;
  private boolean again;
  private volatile @Nullable String trouble;
  private volatile long closedUpTo;
  private volatile long goneUpTo;
  private volatile long replacedUpTo;
  private volatile int meanFrameBytes;
  private long lastOffered;
  private @Nullable Runnable leaver;
  private volatile Runnable afterTrim = () -> {};

  SegmentPool(
      Disk disk,
      LogLimits limits,
      LogThreads threads,
      RandomGenerator random,
      SegmentCatalog catalog,
      @Nullable LogCut cut) {
    this.cut = cut;
    this.disk = disk;
    this.limits = limits;
    this.threads = threads;
    this.random = random;
    this.catalog = catalog;
    Segment newest = catalog.newest();
    this.nextSequence = newest == null ? 1 : newest.sequence + 1;
    lastOffered = nextSequence - 1;
    // An earlier process may have closed these, and stopped before it had deleted its free files.
    closedUpTo = lastOffered;
    freeFilesFrom = -1;
  }

  /** Takes a closed segment out of the log, keeping its blocks for another. */
  static void retire(Disk disk, String name) throws IOException {
    disk.rename(name, name + FREE);
  }

  /** Starts a new log with a segment that takes no more room than is written to it. */
  static Segment createFirst(Disk disk, long salt) throws IOException {
    return create(disk, NEW, new LogFormat.Header(1, salt, 0, false), false);
  }

  /** Gives a file its header, and only then its place in the log. */
  private static Segment create(Disk disk, String from, LogFormat.Header header, boolean fill)
      throws IOException {
    Disk.File file = disk.open(from);
    try {
      ByteBuffer block = disk.allocate(disk.blockSize());
      int size = LogFormat.roundUp(header.capacity(), disk.blockSize());
      if (fill) {
        file.fill(size);
      } else if (file.size() < size) {
        file.write(size - disk.blockSize(), block);
      }
      LogFormat.putHeader(block, header, disk.blockSize());
      file.write(0, block);
      file.sync();
    } finally {
      file.close();
    }
    String name = Segment.name(header.sequence());
    disk.rename(from, name);
    return new Segment(disk.open(name), header, disk.blockSize());
  }

  /**
   * {@code task} runs in the background each time that the log has been trimmed as far as it can.
   */
  void afterTrim(Runnable task) {
    afterTrim = task;
  }

  /** The writer tells it the size of each frame. */
  void wrote(int frameBytes) {
    int before = meanFrameBytes;
    meanFrameBytes = before + (frameBytes - before) / FRAMES_AVERAGED;
  }

  /** Gives the next segment, or null and runs {@code whenReady} later. */
  @Nullable Segment take(Runnable whenReady) {
    Segment next;
    synchronized (this) {
      next = ready.poll();
      waiter = next == null ? whenReady : null;
    }
    wake();
    return next;
  }

  /**
   * Closes the segments so far, and gives the number of the last. A reused file still holds its old
   * frames, so that includes those that are ready or being made ready, and no file of theirs is
   * used again. {@code whenReplaced} runs once a new segment is ready.
   */
  synchronized long closeAll(Runnable whenReplaced) {
    closedUpTo = Math.max(closedUpTo, lastOffered + (running ? 1 : 0));
    catalog.close(closedUpTo);
    leaver = whenReplaced;
    return closedUpTo;
  }

  /** Whether the segment is closed, and a later one is ready, so that commits need not wait. */
  boolean mustLeave(Segment segment) {
    return segment.sequence <= replacedUpTo;
  }

  /** Whether the files of the segments up to this one have been deleted. */
  boolean hasDeleted(long sequence) {
    return sequence <= goneUpTo;
  }

  /** Why the writer is waiting for a segment, if that is because of a failure. */
  @Nullable String trouble() {
    return trouble != null && starved() ? trouble : null;
  }

  void wake() {
    synchronized (this) {
      again = true;
      if (running) {
        return;
      }
      running = true;
    }
    threads.background(this::keepHouse);
  }

  synchronized void close() {
    ready.forEach(segment -> segment.file.close());
  }

  private void keepHouse() {
    try {
      while (takeRequest()) {
        if (cut != null) {
          cut.carryOut(disk);
          cut = null;
        }
        trim();
        if (wantsAnother()) {
          offer(prepare());
        }
        trouble = null;
        afterTrim.run();
      }
    } catch (IOException e) {
      if (trouble == null) {
        LOG.error("The log can't get a new segment ready: {}", e.getMessage());
      }
      trouble = "the log can't start a new segment: " + e.getMessage();
      synchronized (this) {
        again = true;
      }
      threads.later(LogWriter.RETRY_MILLIS, this::keepHouse);
    }
  }

  private synchronized boolean takeRequest() {
    running = again;
    again = false;
    return running;
  }

  private void trim() throws IOException {
    for (Segment segment : catalog.trim(disk.freeBytes())) {
      segment.file.close();
      trimmed.add(segment);
    }
    while (!trimmed.isEmpty()) {
      String name = trimmed.getFirst().name();
      // An attempt that failed may still have taken effect.
      if (disk.list().contains(name)) {
        int wanted = hasAmpleRoom() ? MOST_FREE : 1;
        if (trimmed.getFirst().sequence > closedUpTo && free().size() < wanted) {
          retire(disk, name);
        } else {
          disk.delete(name);
        }
      }
      trimmed.removeFirst();
    }
    deleteClosedFreeFiles();
    goneUpTo = catalog.segments().stream().mapToLong(each -> each.sequence - 1).min().orElse(0);
  }

  private void deleteClosedFreeFiles() throws IOException {
    long closed = closedUpTo;
    if (freeFilesFrom < closed) {
      for (String name : free()) {
        disk.delete(name);
      }
      freeFilesFrom = closed;
    }
  }

  private Segment prepare() throws IOException {
    List<String> free = free();
    String from = free.isEmpty() ? NEW : free.getFirst();
    long grown = Long.highestOneBit(catalog.usedBytes());
    int capacity = Math.clamp(grown, limits.smallestSegment(), limits.largestSegment());
    LogFormat.Header next = new LogFormat.Header(nextSequence, random.nextLong(), capacity, true);
    // Zeros also claim the segment's room, which matters on a disk that is filling.
    boolean worthZeroing = meanFrameBytes < LARGE_FRAME || !hasAmpleRoom();
    Segment segment = create(disk, from, next, worthZeroing && !starved());
    nextSequence++;
    return segment;
  }

  private boolean hasAmpleRoom() throws IOException {
    return disk.freeBytes() > limits.retained();
  }

  private List<String> free() throws IOException {
    return disk.list().stream().filter(name -> name.endsWith(FREE)).sorted().toList();
  }

  private void offer(Segment segment) {
    Runnable waiting;
    Runnable leaving = null;
    synchronized (this) {
      ready.add(segment);
      lastOffered = segment.sequence;
      again = true;
      waiting = waiter;
      waiter = null;
      if (leaver != null && segment.sequence > closedUpTo) {
        replacedUpTo = closedUpTo;
        leaving = leaver;
        leaver = null;
      }
    }
    if (leaving != null) {
      leaving.run();
    }
    if (waiting != null) {
      threads.write(waiting);
    }
  }

  private synchronized boolean wantsAnother() {
    return ready.size() < READY || leaver != null;
  }

  private synchronized boolean starved() {
    return waiter != null;
  }
}
