package dev.skald.node.loop;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.RandomAccessFile;
import org.jspecify.annotations.Nullable;

/** How long the calling thread has waited for a core, in all. It stays 0 unless this is Linux. */
public final class CoreWaits {
  private static final String SCHEDULER_STATISTICS = "/proc/thread-self/schedstat";

  private final byte[] line = new byte[96];

  /** It stays open, since opening it costs several times as much as reading it. */
  private @Nullable RandomAccessFile statistics;

  /** The thread that it describes. A loop's thread may be replaced. */
  private long threadId;

  private boolean read;
  private long readAt;
  private long waitedNanos;

  /** As of {@code since}, which is by {@link System#nanoTime}, or later. */
  public long nanosAsOf(long since) {
    if (!read || since - readAt > 0) {
      read = true;
      readAt = System.nanoTime();
      update();
    }
    return waitedNanos;
  }

  /** As of now. It keeps no file open. */
  long nanos() {
    update();
    close();
    return waitedNanos;
  }

  private void update() {
    try {
      if (statistics == null || threadId != Thread.currentThread().threadId()) {
        close();
        statistics = new RandomAccessFile(SCHEDULER_STATISTICS, "r");
        threadId = Thread.currentThread().threadId();
      }
      statistics.seek(0);
      String text = new String(line, 0, statistics.read(line), US_ASCII);
      waitedNanos = Long.parseLong(text.split(" ", -1)[1]);
    } catch (IOException | RuntimeException unknown) {
      // Then no time is known to have gone on waiting.
    }
  }

  private void close() {
    try {
      if (statistics != null) {
        statistics.close();
      }
    } catch (IOException harmless) {
      // The descriptor is freed all the same.
    }
    statistics = null;
  }
}
