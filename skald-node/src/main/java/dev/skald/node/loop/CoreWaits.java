package dev.skald.node.loop;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;

/** How long the calling thread has waited for a core, in all. It stays 0 unless this is Linux. */
public final class CoreWaits {
  private static final String SCHEDULER_STATISTICS = "/proc/thread-self/schedstat";

  /** A reading takes some microseconds, which is longer than most turns. */
  private static final long FRESH_NANOS = 5_000_000;

  private long readAt = System.nanoTime() - FRESH_NANOS;
  private long waitedNanos;

  /** As of at most 5 ms before {@code now}, which is by {@link System#nanoTime}. */
  public long recentNanos(long now) {
    if (now - readAt >= FRESH_NANOS) {
      readAt = now;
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
