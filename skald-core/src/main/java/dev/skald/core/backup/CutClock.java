package dev.skald.core.backup;

/**
 * The time by which the archive cuts. A cut's name never goes back, so once the clocks have been
 * set back it goes on from the latest cut at half their pace, until they have caught up. Shards
 * that share one cut at the same moments. Any thread may use it.
 */
public final class CutClock {
  /** The archive just waits for clocks that are no further behind its latest cut. */
  private static final long MOST_BEHIND_MILLIS = 2000;

  private static final long SLOW_SECOND_MILLIS = 2000;

  private volatile long latestSecond;

  /** When that began, by the monotonic clock. */
  private volatile long begunAt;

  /** Whether clocks with that reading are too far behind that cut to wait for. */
  public static boolean isBehind(long clocks, long cut) {
    return cut - clocks > MOST_BEHIND_MILLIS;
  }

  /** Gives the time for a shard with that latest cut. {@code at} is by the monotonic clock. */
  public long read(long clocks, long latestCut, long at) {
    long latest = latestSecond;
    long second = Cuts.secondOf(isBehind(clocks, latestCut) ? latestCut : clocks);
    if (second > latest) {
      begin(second, at);
    } else if (isBehind(clocks, latest) && at - begunAt >= SLOW_SECOND_MILLIS) {
      begin(latest + 1000, at);
    }
    return Math.max(clocks, latestSecond);
  }

  private synchronized void begin(long second, long at) {
    if (second > latestSecond) {
      begunAt = at;
      latestSecond = second;
    }
  }

  /** The latest whole second that it has given. */
  public long latestSecond() {
    return latestSecond;
  }
}
