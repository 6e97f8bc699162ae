package dev.skald.core.context;

import dev.skald.core.port.Beat;
import dev.skald.core.port.Loop;
import org.jspecify.annotations.Nullable;

/**
 * Spaces one shard's commits while its host is short of CPU. Each costs writes, syncs and wake-ups
 * on three hosts however little it holds, and so does each burst of its outputs.
 *
 * <p>The space is a multiple of the time that a commit takes at best, so it lengthens a wait by a
 * bounded factor on any network and disk. A caller who is alone, and who would only wait for
 * itself, never waits. Behind a router, the space is kept there: see {@link Beat}.
 */
final class CommitSpacing {
  private static final double MOST_COMMIT_TIMES = 4;

  /** The {@linkplain Loop#coreShortage shortage} at which the space is widest. */
  private static final double FULL_SHORTAGE = 0.15;

  private static final long LONGEST_NANOS = 8_000_000;

  /** A shorter wait would not repay the wake-up that ends it. */
  private static final long LEAST_WAIT_NANOS = 500_000;

  /** Nothing waits unless at least this share of commits end with another already wanted. */
  private static final double LEAST_OVERLAP = 0.25;

  private final Loop loop;
  private final @Nullable Beat beat;

  /** It falls quickly and rises slowly, so it leaves out most of the time spent in queues. */
  private long quickCommitNanos;

  private double overlap;
  private double shortage;
  private long widthNanos;
  private boolean alarmSet;

  CommitSpacing(Loop loop) {
    this.loop = loop;
    beat = loop.beat();
  }

  /** A commit took that long, and the next batch was or was not {@code awaited} by its end. */
  void committed(long nanos, boolean awaited) {
    long excess = Math.min(nanos, LONGEST_NANOS) - quickCommitNanos;
    quickCommitNanos += excess / (excess < 0 ? 4 : 32);
    overlap += ((awaited ? 1 : 0) - overlap) / 16;
    shortage = Math.min(1, loop.coreShortage() / FULL_SHORTAGE);
    widthNanos = Math.min(LONGEST_NANOS, (long) (MOST_COMMIT_TIMES * shortage * quickCommitNanos));
    if (beat != null) {
      beat.want(widthNanos, loop.nanos());
    }
  }

  /** Whether the host was fully short of CPU at the last commit. */
  boolean isShortOfCpu() {
    return shortage == 1;
  }

  private long spaceNanos(long ageNanos) {
    long sinceBundle = beat == null ? Long.MAX_VALUE : beat.nanosSinceBundle(loop.nanos());
    if (sinceBundle < ageNanos) {
      return 0; // It has waited at the router.
    } else if (sinceBundle < 2 * widthNanos) {
      return widthNanos + widthNanos / 2; // The next bundle should end the wait.
    }
    return overlap < LEAST_OVERLAP ? 0 : widthNanos;
  }

  /** Whether a batch of that age must wait. If so, the loop has a round when the wait ends. */
  boolean holds(long ageNanos) {
    long left = spaceNanos(ageNanos) - ageNanos;
    if (left < LEAST_WAIT_NANOS) {
      return false;
    }
    if (!alarmSet) {
      alarmSet = true;
      loop.schedule((left + LEAST_WAIT_NANOS) / 1_000_000, () -> alarmSet = false);
    }
    return true;
  }
}
