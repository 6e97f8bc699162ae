package dev.skald.core.call.pacing;

/**
 * Keeps one shard's calls to one service under a number a second. A token bucket spreads them as
 * they are marked, and a count of the last second bounds them however commits then bunch them.
 * Held-back calls pause to make up for any bunch that leaves, so that the count need not stop new
 * ones.
 */
public final class Ceiling {
  // The parts of the ceiling that are used on average, and in any one second. The rest allows for
  // uneven delays on the way to the service.
  private static final double PACE = 0.95;
  private static final double PEAK = 0.98;

  /** New calls come in clumps. The bucket holds this many seconds of calls, half of it for them. */
  private static final double BURST_SECONDS = 0.05;

  /** A bunch is made up for, as far as this many seconds of the pace. */
  private static final double MOST_DEBT_SECONDS = 0.5;

  /** Under this many calls a second, rounding down would take much of the pace, or all of it. */
  private static final double FEW = 4;

  private final LastSecond lastSecond;
  private double perSecond;
  private double tokens;
  private long filledAt;

  /** How many calls have left ahead of the pace. */
  private double debt;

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

  public void marked(long now) {
    tokens--;
    if (marked++ == 0) {
      waitingSince = now;
    }
  }

  public void launched(long markedAt, long now) {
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
    double earned = pace() * (now - filledAt) / 1000;
    double mostOwed = perSecond < FEW ? 1 : 2 * chance();
    tokens = Math.clamp(tokens + earned, -mostOwed, 1 + pace() * BURST_SECONDS);
    debt = Math.clamp(debt + left - earned, 0, 1 + pace() * MOST_DEBT_SECONDS);
    lastSecond.add(now, left);
    left = 0;
    filledAt = now;
  }

  /** Quiet shards that begin to catch up together must not each have a whole call in hand. */
  void empty(double partOfACall) {
    double most = BURST_SECONDS * pace() + partOfACall;
    tokens = perSecond < FEW ? most : Math.min(tokens, most);
  }

  /** Leaves no more than that part of a call in hand, and forgives nothing that is owed. */
  void emptyTo(double partOfACall) {
    tokens = Math.min(tokens, partOfACall);
  }

  /** Calls a second, of all kinds together. */
  double pace() {
    return PACE * perSecond;
  }

  boolean hasRoomForNew() {
    return hasRoom(-2 * chance(), PEAK * perSecond + chance());
  }

  boolean hasRoomForHeld() {
    double leftForNew = Math.max((PEAK - PACE) / 2 * perSecond, chance());
    return debt <= pace() * BURST_SECONDS
        && hasRoom(pace() * BURST_SECONDS / 2, PEAK * perSecond - leftForNew);
  }

  /** How many new calls come together by chance. On a quiet shard that is more than a burst. */
  private double chance() {
    return Math.max(0, 0.6 * Math.sqrt(perSecond) - 2);
  }

  private boolean hasRoom(double spareTokens, double mostInASecond) {
    double most = perSecond < FEW ? Math.ceil(mostInASecond) : (double) Math.round(mostInASecond);
    return tokens >= 1 + spareTokens && lastSecond.count() + marked < most;
  }

  /** How many new calls may wait for room: two bursts, or what chance brings a quiet shard. */
  int longestQueue() {
    return 8 + (int) (2 * BURST_SECONDS * pace());
  }
}
