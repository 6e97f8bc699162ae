package dev.skald.core.call;

/**
 * Keeps one shard's calls to one service under a number a second. A token bucket spreads them, and
 * a count of the last second bounds them however commits bunch them. A call reserves its room when
 * it is marked, and takes it when it leaves. Calls that are not paced take room too.
 */
final class Ceiling {
  // The parts of the ceiling that are used on average, and in any one second. The rest allows for
  // uneven delays on the way to the service.
  private static final double PACE = 0.95;
  private static final double PEAK = 0.98;

  /** New calls come in clumps. The bucket holds this many seconds of calls, half of it for them. */
  private static final double BURST_SECONDS = 0.05;

  /** Calls that were not paced are made up for, as far as this many seconds of the pace. */
  private static final double MOST_DEBT_SECONDS = 0.5;

  private final LastSecond lastSecond;
  private double perSecond;
  private double tokens;
  private long filledAt;

  /** The calls that are marked and have not left. */
  private int marked;

  /** The calls that have left since {@link #advance}. */
  private int left;

  /** Since when no marked call has left. */
  private long waitingSince;

  // How long this second's calls waited for their commits, and the mean of the second before.
  private long commitMillis;
  private int commits;
  private double lastCommitMillis;

  /** The lower mean of the last two seconds, so that one stall does not raise it. */
  private double usualCommitMillis;

  Ceiling(long now) {
    filledAt = now;
    lastSecond = new LastSecond(now);
  }

  void marked(long now) {
    if (marked++ == 0) {
      waitingSince = now;
    }
  }

  void launched(long markedAt, long now) {
    marked--;
    left++;
    commits++;
    commitMillis += now - markedAt;
    waitingSince = now;
  }

  void secondEnded() {
    if (commits > 0) {
      double mean = (double) commitMillis / commits;
      usualCommitMillis = Math.min(mean, lastCommitMillis);
      lastCommitMillis = mean;
      commitMillis = commits = 0;
    }
  }

  /** For how long a commit that marked calls await has been overdue. It may be negative. */
  long overdueMillis(long now) {
    return marked == 0 ? 0 : now - waitingSince - (long) usualCommitMillis;
  }

  /** Brings the room up to date, under a ceiling of so many calls a second. */
  void advance(long now, double ceiling) {
    perSecond = ceiling;
    double depth = 1 + pace() * (BURST_SECONDS + usualCommitMillis / 1000);
    tokens += pace() * (now - filledAt) / 1000 - left;
    tokens = Math.clamp(tokens, -pace() * MOST_DEBT_SECONDS, depth);
    lastSecond.add(now, left);
    left = 0;
    filledAt = now;
  }

  /** Quiet shards that begin to catch up together must not each have a whole call in hand. */
  void empty() {
    tokens = Math.min(tokens, BURST_SECONDS * pace() + 0.5);
  }

  /** Calls a second, of all kinds together. */
  double pace() {
    return PACE * perSecond;
  }

  boolean hasRoomForNew() {
    return hasRoom(0, PEAK * perSecond);
  }

  boolean hasRoomForHeld() {
    return hasRoom(pace() * BURST_SECONDS / 2, (PACE + PEAK) / 2 * perSecond);
  }

  private boolean hasRoom(double spareTokens, double mostInASecond) {
    return tokens - marked >= 1 + spareTokens
        && lastSecond.count() + marked < Math.round(mostInASecond);
  }

  /** How many new calls may wait for room: two bursts, or what chance brings a quiet shard. */
  int longestQueue() {
    return 8 + (int) (2 * BURST_SECONDS * pace());
  }
}
