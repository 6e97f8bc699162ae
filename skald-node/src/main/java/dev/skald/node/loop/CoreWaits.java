package dev.skald.node.loop;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** How long the calling thread has waited for a core, in all. It stays 0 unless this is Linux. */
public final class CoreWaits {
  private static final String SCHEDULER_STATISTICS = "/proc/thread-self/schedstat";

  private boolean read;
  private long readAt;
  private long waitedNanos;

  /** As of {@code since}, which is by {@link System#nanoTime}, or later. */
  public long nanosAsOf(long since) {
    if (!read || since - readAt > 0) {
      read = true;
      readAt = System.nanoTime();
      return nanos();
    }
    return waitedNanos;
  }

  /** As of now. */
  long nanos() {
    try (InputStream statistics = new FileInputStream(SCHEDULER_STATISTICS)) {
      waitedNanos =
          Long.parseLong(new String(statistics.readAllBytes(), US_ASCII).split(" ", -1)[1]);
    } catch (IOException | RuntimeException unknown) {
      // Then no time is known to have gone on waiting.
    }
    return waitedNanos;
  }
}
