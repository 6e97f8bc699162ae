package dev.skald.core.log;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Group commit: puts all that is waiting in one frame, syncs it, and goes round again. */
final class LogWriter {
  static final long RETRY_MILLIS = 200;

  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);
  private static final int FULL_FRAME = 2 << 20;
  private static final long SEAL_MILLIS = 500;

  private final Disk disk;
  private final LogThreads threads;
  private final SegmentCatalog catalog;
  private final SegmentPool pool;
  private final Runnable onSynced;
  private final EndMark endMark;
  private final Runnable nextFrame = this::nextFrame;
  private final Runnable beginFrame = this::beginFrame;
  private final Runnable syncFrame = this::syncFrame;

  private final ArrayDeque<Write> waiting = new ArrayDeque<>();
  private boolean running;
  private boolean sealDue;
  private boolean sealScheduled;
  private long frames;

  /** It stays here until its frame, and the seal after that, are durable. */
  private volatile @Nullable Relocation relocation;

  private volatile @Nullable String trouble;

  // These belong to the one step that runs at a time. A new process starts a new segment, so that
  // no offset is ever given two different frames under one salt.
  private final List<Write> batch = new ArrayList<>();
  private List<Write> frame = List.of();
  private boolean relocating;
  private @Nullable Segment segment;
  private ByteBuffer buffer;

  LogWriter(
      Disk disk, LogThreads threads, SegmentCatalog catalog, SegmentPool pool, Runnable onSynced) {
    this.disk = disk;
    this.threads = threads;
    this.catalog = catalog;
    this.pool = pool;
    this.onSynced = onSynced;
    endMark = new EndMark(disk);
    this.buffer = disk.allocate(disk.blockSize());
    pool.afterTrim(this::relocateStranded);
  }

  void submit(Write write) {
    synchronized (this) {
      waiting.add(write);
      if (running) {
        return;
      }
      running = true;
    }
    threads.write(nextFrame);
  }

  /** Opens a new segment if the last is closed or an earlier process's, even with no write. */
  void leaveClosedSegments() {
    synchronized (this) {
      sealDue = true;
      if (running) {
        return;
      }
      running = true;
    }
    threads.write(nextFrame);
  }

  /** Frees the oldest segment of entries that can't be checkpointed. It reads, so it may block. */
  private void relocateStranded() {
    try {
      Relocation next = relocation == null ? Relocation.prepare(catalog) : null;
      if (next == null) {
        return;
      }
      synchronized (this) {
        relocation = next;
        if (running) {
          return;
        }
        running = true;
      }
      threads.write(nextFrame);
    } catch (IOException e) {
      LOG.debug("The log's oldest segment stays for now", e);
    }
  }

  @Nullable String trouble() {
    String failure = trouble;
    return failure != null ? failure : pool.trouble();
  }

  /** Seals the log if it is at rest. The threads must have stopped. */
  synchronized void close() {
    if (segment == null) {
      return;
    }
    if (!running) {
      try {
        encode(segment, List.of());
        segment.file.write(segment.end, buffer);
        segment.file.sync();
      } catch (IOException e) {
        LOG.debug("The log was not sealed, which loses nothing", e);
      }
    }
    markEnd();
    segment.file.close();
  }

  private void markEnd() {
    Segment newest = catalog.newest();
    if (newest != null) {
      endMark.save(newest);
    }
  }

  private void nextFrame() {
    if (hasFrame()) {
      beginFrame();
    }
  }

  private boolean hasFrame() {
    return !batch.isEmpty() || takeBatch();
  }

  private void beginFrame() {
    if (segment != null && !pool.mustLeave(segment) && fits(segment)) {
      encode(segment, batch);
    } else {
      Segment next = pool.take(nextFrame);
      if (next == null) {
        return;
      }
      segment = next;
      encode(next, List.of(catalog.opening(next)));
    }
    writeFrame();
  }

  /** Whether the batch goes in this segment, as it always does straight after the opening. */
  private boolean fits(Segment current) {
    return (!frame.isEmpty() && frame.getFirst().kind() == Write.Kind.OPENING)
        || current.end + LogFormat.frameSize(batch, disk.blockSize()) <= current.capacity;
  }

  /** Says whether there is a frame to write, which for a seal is an empty one. */
  private synchronized boolean takeBatch() {
    Relocation offered = relocation;
    relocating = offered != null && catalog.unchanged(offered.originals());
    if (offered != null && relocating) {
      batch.addAll(offered.copies());
    } else {
      relocation = null;
    }
    for (int bytes = 0; !relocating && bytes < FULL_FRAME && !waiting.isEmpty(); ) {
      batch.add(waiting.removeFirst());
      bytes += batch.getLast().size();
    }
    boolean closed = segment == null || pool.mustLeave(segment);
    running = sealDue || !batch.isEmpty();
    // A closed segment's successor may be closed too, so the seal stays due until one is not.
    sealDue &= closed;
    if (!batch.isEmpty()) {
      frames++;
      scheduleSeal();
    }
    return running;
  }

  private void encode(Segment target, List<Write> writes) {
    int size = LogFormat.frameSize(writes, disk.blockSize());
    if (size > buffer.capacity()) {
      buffer = disk.allocate(2 * Integer.highestOneBit(size));
    }
    frame = List.copyOf(writes);
    LogFormat.putFrame(buffer, target.salt, target.end, frame, disk.blockSize());
  }

  private void writeFrame() {
    Segment target = requireNonNull(segment);
    try {
      target.file.write(target.end, buffer.duplicate());
      threads.write(syncFrame);
    } catch (IOException e) {
      retry(e);
    }
  }

  private void syncFrame() {
    Segment target = requireNonNull(segment);
    try {
      target.file.sync();
    } catch (IOException e) {
      retry(e);
      return;
    }
    if (trouble != null) {
      trouble = null;
      LOG.info("The log can be written again");
    }
    if (frame.isEmpty()) {
      markEnd();
    }
    catalog.apply(target, frame, target.end + buffer.limit());
    pool.wrote(buffer.limit());
    if (!frame.isEmpty() && frame.getFirst().kind() != Write.Kind.OPENING) {
      batch.clear();
      if (relocating) {
        // The originals stay until a frame follows. A full disk may have no next segment for it.
        encode(target, List.of());
        writeFrame();
        return;
      }
      onSynced.run();
    } else if (frame.isEmpty() && relocating) {
      relocation = null;
      pool.wake();
    }
    if (hasFrame()) {
      threads.writeNext(beginFrame);
    }
  }

  /** A failed sync may have dropped the data, so a retry always writes the frame again. */
  private void retry(IOException failure) {
    if (trouble == null) {
      LOG.error("The log can't be written, so commits wait: {}", failure.getMessage());
    }
    trouble = "the log can't be written: " + failure.getMessage();
    pool.wake();
    threads.later(RETRY_MILLIS, () -> threads.write(this::writeFrame));
  }

  private void scheduleSeal() {
    if (!sealScheduled) {
      sealScheduled = true;
      long framesThen = frames;
      threads.later(SEAL_MILLIS, () -> sealIfQuiet(framesThen));
    }
  }

  /** Damage to the last frame looks like a torn write, so a quiet log gets an empty last frame. */
  private synchronized void sealIfQuiet(long framesThen) {
    sealScheduled = false;
    if (running || frames != framesThen) {
      scheduleSeal();
    } else {
      sealDue = true;
      running = true;
      threads.write(nextFrame);
    }
  }
}
